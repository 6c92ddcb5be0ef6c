# Erased documents stayed in a kept point

**Found by** a review and an outside test. After a backup's prefix was narrowed, an erased document was restored from a point of seven times `keep`.

**Cause.** A point that stayed as the latest of one table kept the chains of all its tables.

**Fix.** Such a point gets a new manifest with only the tables that need it, and the other chains go. Keeping the old manifest would have left a point that shows `done` and names rows that are gone, which a check, another cluster or a longer `keep` would trip over. The old versions of a deleted chain's objects go too.

**Cost.** The point shows fewer tables from then on. The bucket's keys must be allowed to list and delete versions, or the pruning says that it cannot.

**Tests.** `PointsTest.aPointThatStaysForOneTableKeepsNoRowsOfAnother` and `aGivenUpChainLosesItsOldVersionsAndWhatLandsLate` fail without it.
