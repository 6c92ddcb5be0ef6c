# A log that lost its tail before an ingest passed for an old disk (K24)

**Found by** a review. [2548](2548-two-bugs-of-disks-that-stay-open.md) left it open.

**Cause.** An ingest is in the MANIFEST alone. Later writes named it, but it named no earlier write.

**Fix.** The tally also has RocksDB's sequence number, and each ingest first copies that to the file `before-ingest`. A database whose tally is below it is damaged. The file is not synced, unlike in 2548's design: the writes that it names are, so an older or torn file only finds less.

**Cost.** Eight bytes for each sync, and one small write for each ingest. Not measured. A group's only replica now waits for an operator in that state, who can delete the file to have it opened as an old disk.

**Test.** `LostTailTest` was expected to fail. It now expects the verdict, and failed without the fix.
