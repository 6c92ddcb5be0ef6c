# A purge took the last whole copy

**Found by** an outside test, and by a review.

**How it showed.** An archive lost an object while the old copy was retained, and the retention's end purged that copy. The cancel of a move out of an archive purged the whole mirror within a second. The documents were gone for good.

**Cause.** The guards before an expiry and a purge asked only whether the replicas called each shard filled.

**Fix.** A quorum reads all objects before the expiry, and every site's does before the purge. A mirror joins only if it can read a block, and no site switches to it unless its objects are listed. What they find is mended from the copy that was about to go. The design and its cost are in [5300](5300-only-a-reading-proves-an-archive.md).

**Tests.** `BadObjectsTest`: `aRetainedCopyMends…`, `aCancelKeepsTheMirror…`, `noCopyIsPurgedInAnOutage`, `norWhileAnotherSite…` and `noSiteSwitches…`, and `LostObjects` in the seeds.
