# Pruned points hid the latest

**Found by** an outside test. Behind 995 delete markers in `points/`, a new cluster restored point 7 of 10 without a word. Behind 1,100 it found none.

**Cause.** In a bucket with versions, each pruned manifest left a marker. SeaweedFS 4.18 counts those against a page, and then calls its listing whole.

**Fix.** Pruning deletes the manifest's old versions and markers with it. Only those: a kept point's manifest that somebody has deleted can still be put back.

**Still open.** The markers that 0.7.0 has left stay, and so do those whose deletion fails. Nothing checks that a listing shows the last point.

**Cost.** One listing for each pruned manifest.

**Test.** `PointsTest.aGivenUpChainLosesItsOldVersionsAndWhatLandsLate`, and `VersionedBucketIT` for the store's part.
