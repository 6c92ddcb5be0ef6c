# A large prefix ignored the rate

**Found by** a review (K67, [1880](1880-ordered-keys-and-a-race-of-separators.md)). All ordered keys of one prefix have one hash, and a replica sent a whole hash before it answered its mover. So the operator's rate did not hold within it, and any failure began it again.

**Fix.** A chunk may end at a key within a hash. The mover keeps that key, and gives it with the next chunk, to any replica of the source. Receivers already counted such pieces. Checkpoints still go by hashes: a mover that takes over asks for the prefix's chunks again, and the source answers its latest 512 from memory.

**Not done: refusing a large prefix.** Its size breaks no promise, and no site can know it in a cut. It only loads one group, which the manual says.

**Cost.** Two new fields. A node of 0.6.0 skips the key, and sends the whole hash. A mover of 0.6.0 gives none, and gets whole hashes.

**Test.** `GreatestRateTest.holdsWithinOnePrefixWhoseFillOutlastsItsSenders`. Without the fix all 12 MB had been sent when a quarter was due. Gigabytes were not tried.
