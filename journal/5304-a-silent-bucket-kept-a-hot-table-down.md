# A silent bucket kept a hot table down

**Found by** an outside test, and by a review.

**How it showed.** The bucket went away while a move into an archive was held. Every request failed for two minutes, and no unasked cancel came.

**Cause.** `DeadMirrors` asked only whether the mirror's groups answered.

**Fix.** It also has the mirror read a block of each shard. So must the old copy, or a cancel would gain nothing.

**Cost.** Those reads, every few seconds for as long as such a move is held.

**Test.** `BadObjectsTest.aMirrorWhoseBucketIsAwayIsGivenUpUnasked`.
