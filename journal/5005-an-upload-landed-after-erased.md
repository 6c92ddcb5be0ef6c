# An upload landed after `erased`

**Found by** a review, and shown by an outside test.

**How it showed.** A proxy answered an upload with 504, and passed it on after the move showed `erased`. The bucket had the documents again. The manual admitted it, and the simulator's checker excused it.

**Cause.** A node forgot a put as soon as it had failed.

**Fix.** Each put of an archive's rows is first noted in the site's catalog (`OpenPuts`). The note goes with the answer, or 20 minutes after a failure, when the signature has expired. An erasure waits for a shard's notes. Those of a node that has died it outwaits by its own monotonic clock, from when all replicas have purged. The excuse is gone.

A note on the node's disk would be lost with that disk. Signatures that last only a minute would shorten the wait, but would fail every put of a node whose clock is a minute behind, and were not built.

**Cost.** Two writes to the catalog for each object, and up to 20 minutes for an erasure after a failed upload or a crash in one. A store that takes expired signatures can still revive an object until the next sweep.

**Tests.** `RightBucketTest.anErasureOutwaitsAnUploadThatTheBucketHasNotConfirmed`, `ErasureChecker`, and the case `by-hand/an-erasure-outwaits-a-late-upload`.
