# A retired site's backup expired early

**Found by** an outside test. A site was down, was retired, came back cut off, and took puts with a `ttl` of 150 s. After its backup was restored elsewhere, all 20 were gone within 32 s.

**Cause.** A remaining site advances a retired site's count, while that site's own may stand still. A restore kept any deadline of the same cluster.

**Fix.** A retired site's deadline is treated as another cluster's: the document gets the time that it had left.

**Cost.** Such a document of an older backup expires later than it would have.

**Test.** `ChangeTest.soDoesItsOwnClusterOnceTheDeadlinesSiteIsRetired`, which failed before.
