# A row whose version had rotted upwards won every merge (K23)

**Found by** a review.

**Cause.** The backstop merged a peer's intact row into it, and a merge goes by version.

**Fix.** The backstop first waits until that peer covers its own vector. If the peer's row is still the older, the replica is set aside and rebuilt.

**Rejected.** Overwriting the row. The replica has acknowledged writes that the rotten row overruled, and one of those may be on its way from a third. Only a join gets them all back before the replica votes. Letting any intact row win a merge would bring back an old document wherever the new one is corrupt.

**Cost.** A rebuilding, for a fault that the blocks' checksums missed.

**Test.** `UnequalReplicasTest.theBackstopReplacesARowWhoseVersionHasRottedUpwards` is no longer expected to fail.
