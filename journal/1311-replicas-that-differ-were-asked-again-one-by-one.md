# Replicas that differ were asked again, one by one

**How it showed.** In the same run as [1310](1310-a-carry-looked-up-what-it-would-never-write.md), a purge read a cancelled mirror of 256 shards and 229 rows at every replica. Its pages timed out, "at consistency ONE", and were halved down to one row.
The step failed and began again. After five minutes it had not ended, and the run was stopped. A dump of a node's threads showed the reads in Cassandra's `ShortReadRowsProtection`.

**Cause.** A scan names many shards, with a `PER PARTITION LIMIT`. Where replicas differ, a coordinator asks each that gave any row whether it has more. Under a plain `LIMIT` it skips a replica that gave fewer rows than it might have. Under this one it does not.
It asks one replica after another, for one shard after another, and those of other sites were 80 ms away. A statement has 4 s.
Replicas differ after a loss of disks, and in a mirror that each site has filled by itself. A salvage repairs nothing, so each try met the same.

**Fix.** A node gives each shard's read the same number as a plain limit. A replica that has filled it is still asked for more, where the answer needs that. Clients' scans and the repair read the same way.

**Test.** `MeteredReadCommandTest.aReplicaThatGaveFewerRows…` fails without it. `BulkContract.aGatheringGivesASite…` checks the rows on real nodes.

**Cost.** None was seen. A stock ring's coordinator is not Decant's, and still asks again.

**Afterwards.** Seed 9611 in the shape `rings`, with `--strict-times`, was ok on a55e04d9: moves ended 10 s after the faults, and 42 s after the retirement. The machine was far less loaded than before, and the faults that came differed.
