# A carry looked up keys that it would never write

**How it showed.** Moves [ended late](1291-the-promises-checked-before-and-after.md) after lost disks. Seed 9611 was run again in the shape `rings`, on an overloaded machine, and its logs were kept.
At `dropped`, a carry from an empty mirror to a primary of 256 shards took 70 s. In the logs of seed 9601, such carries took 3 to 9 s each, and one table had ten.

**Cause.** After a loss the logs cannot tell, so a carry compares in full. The comparison listed the keys that *either* storage lacks. An old copy lacks every key written since, and a cancelled mirror may lack all.
The carry looked each up in both storages, one shard after another, and then wrote nothing, as it never writes to its source.

**Fix.** A comparison says which side lacks a key, and a carry heeds only what its target lacks. Eight shards' doubts are settled at once, in a sweep too. Ranges that are unproven are read as before.

**Test.** `RangeCopierTest.aCarryLooksUpOnly…` and `…theShardsOfATargetThatHasLostItsRows…`. `DigestComparisonTest` and `BulkContract` check that all that the target lacks is on the side that a carry heeds.

**Cost.** A pass may have eight look-ups in flight where it had one. Nothing that is stored or sent has changed.
