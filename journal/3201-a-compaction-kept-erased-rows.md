# A compaction kept erased rows

**Found by** a review ([3015](3015-what-the-further-fixes-cost.md)).

**How it showed.** An erasure ended with its key in a file of rows and in the MANIFEST.

**Cause.** A compaction keeps what the snapshots of its beginning need, also once they have ended. RocksDB's `CompactRange` with `kForceOptimized` leaves out each file of the last level whose number was given out after the call began. It takes those for its own, but they may be that compaction's.

**Fix.** If any compaction runs once the old snapshots are gone, the erasure uses `kForce`. One that begins later cannot keep those rows.

**Cost.** Such an erasure writes some files twice.

**Test.** `FileEraserTest.anErasureTakesWhatARunningCompaction…` failed before.
