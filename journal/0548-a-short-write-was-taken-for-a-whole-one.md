# A short write was taken for a whole one

**How it showed.** By reading how Cassandra meets errors on the commit log's disk, and then in a test on its real engine. It has no case on a cluster.

**Cause.** A disk that fills up, or fails, may take the first part of a write and report only how much. `DirectIOSegment.flush` does not look at that count, so it acknowledges entries that are not on the disk. The error comes only with the next write.
Replicas hold the same rows and fill up together, so both copies of a write can be such. `SequentialWriter` and `CompressedSequentialWriter` do the same to an SSTable: if room comes back before their next write, the file is committed with a piece missing,
and an index's checksums are then taken from the bad file.

**Fix.** `Patches` has those three write the rest. That either succeeds, or brings the error out, at which a flush or the commit log ends the node as before.

**Test.** `ShortWritesTest` limits the size of its process's files, at which the kernel cuts a write short. Without the patch a commit log entry of which half is missing is acknowledged, and an index that lacks its end is finished.
The writer of compressed data has no test.

**Cost.** None.

**Also looked at.** An error that the commit log does get ends the node before anybody is acknowledged; the same test shows that. A sync rewrites the block that the last one ended in, but with the same bytes, so a torn sector can harm only what was not yet acknowledged.
`CommitLogCheckTest.whicheverSectors…` shows that no choice of lost sectors there is taken for damage. No real device has torn a sector in our tests.
