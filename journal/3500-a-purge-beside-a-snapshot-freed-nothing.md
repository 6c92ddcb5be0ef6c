# A purge beside a snapshot freed nothing on a full disk

**Found by** a review of [3370](3370-dropped-files-gave-a-snapshot-purged-rows.md), which caused most of it.

**Cause.** `SpaceReclaimer` tried once to drop a purged range's files, and left the rest to compaction, which is halted on a full disk. That try dropped nothing if a snapshot lasted 500 ms, if a flush came between, or if a compaction was reading the files and was aborted later.

**Fix.** A range counts as done only after a drop that met none of the three. The second deletion is kept until the snapshots before it have ended, so snapshots that overlap cannot hold it up for ever. A range causes one flush, however many tries it takes.

**Cost.** While compactions run, a range that still has a whole file is deleted again each second. A snapshot from before the second deletion still keeps the files until it ends.

**Tests.** In `RocksDisksTest`, `aHaltedDiskDropsPurgedFiles…`, `itTriesAgainAfterAFlush…` and `itDropsTheFilesThatAnAbortedCompactionWasReading` failed before. `itKeepsAFileThatCameIntoTheRangeWhileItWaited` guards the longer wait.
