# A time meant a stranger's point

**Found by** a review and three outside tests. `table revert --at now` took the point of a staging cluster, of a copy of this cluster, or of a retired site that ran on. It deleted 900 to 990 of 1,000 documents, and exited with 0.

**Cause.** `PointFinder` sorted all listed manifests by time. [4680](4680-a-bucket-remembers-what-the-disks-do-not.md) told some of them apart by marks, but not a retired site's, nor another cluster's if this one had no point of the table.

**Fix.** A cluster that knows the backup takes only a point of its catalog. If the bucket has a later one with that table, it first asks the other sites, and then refuses and names both. Passing over it would be wrong for a cluster that was restored from old disks. A check takes the catalog's latest. A cluster that does not know the backup refuses if two clusters have the table, or if two points have one serial number, which a manifest's name has from format level 7 on.

**Cost.** While a stranger writes under the same name, restores and reverts often need the point's id. Forks from before level 7 are not seen by a third cluster.

**Tests.** `PointsTest.aTimeNeverMeans…`, two, which both fail without it.
