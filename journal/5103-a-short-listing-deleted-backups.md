# A short listing deleted backups

**Found by** a review and two outside tests. One closed connection, or a store that gave only a listing's first page, made a pruning delete the rows of points that were kept and showed `done`.

**Cause.** `BackupPruner` deleted every chain that no listed manifest named.

**Fix.** The catalog's points say what is needed ([5100](5100-the-catalog-says-which-points-and-chains-exist.md)). While a kept point's manifest cannot be read, no chain goes, so putting the manifest back saves the point.

**Cost.** That wait, which is told.

**Test.** `PointsTest.aKeptPointWhoseManifestIsAwayKeepsItsRows` fails without it.
