# A backfill revived erased documents in a restored table

**Found by** an outside test. A table that had collected its deletions refused `doc import --if-absent`, but its restored copy took it, and an erased document was back.

**Cause.** A point did not say that its table had collected.

**Fix.** Its entry says whether the table has all its markers. If not, the restore records a fact, by which the new table refuses backfills, and which its own points pass on.

**Cost.** Points of 0.7.0 do not say, so tables restored from them take no backfills. Nor do those of a table that has not changed since. Below format level 7 the fact is not written.

**Test.** `JobsTest.aTableTakesBackfillsOnlyIfTheOneThatItIsRestoredFromHadNotCollected`.
