# A retired site or a copy pruned an open point

**Found by** two outside tests. A point ended as `done`, and its restore failed at once: a retired site that ran on, or a copy of the cluster, had deleted its new chains.

**Cause.** A pruning spared only the open points of its own site's catalog, and deleted any other chain in the cluster's folder.

**Fix.** It deletes only chains that its catalog has, and only after it has heard every site ([5100](5100-the-catalog-says-which-points-and-chains-exist.md)).

**Cost.** No pruning in a cut.

**Tests.** `PointsTest.aRetiredSiteDeletesNothing` and `aChainThatTheCatalogLacksIsOnlyReported` fail without it.
