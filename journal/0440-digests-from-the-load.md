# Digests from the load

**Problem.** A move read its table five times in each site: once to load it, and on two replicas of each storage to compare them. In a local profile the comparison was 31% of the nodes' bulk work.
[0041](0041-comparing-without-moving-rows.md) had turned down digests that are made as a file is written, since they show neither that it can be read back nor what came later.

| option | verdict |
| --- | --- |
| The load itself verifies, and the marks come before it | It changes the protocol, and loses the way back. A rollback rests on the source having all that the target has, and a load knows nothing of what an earlier, failed one brought. Not built |
| A replica answers "I hold only file X" | One write from another site's sweep, or one compaction, spoils a whole shard. Not built |
| Digests by bucket, checked against the change log | The load does not know the comparison's buckets, and a mark for each page costs a write barrier. Not built |
| **Each node keeps a digest for each row that it read or adopted, and hears of every change** (`3fcbbdf`) | 20 bytes a row. Digests add up, so any bucket can be answered |

A recalled digest is just what a scan would have said, so the contract of `BulkTransfer.compare` stands, and neither the protocol nor the simulator changed. The argument is local to a node, and is the change log's: a row
is shown before it is heard of, and a question first waits for the rows that are between the two. What lay in a range before its file came is found by a scan of that range, which is mostly empty.

**It is still a check.** At most one answer of a quorum is recalled, so a second source replica and one target replica are read from their disks. Planted and found: a row that the loaded replica
lacked, and a file that lacks a row which all three replicas recall (`DigestComparisonTest`); a write on either side after a real load (`BulkOnNodesIT`). `DigestCacheTest` compares every recalled digest with a scan, amid racing writes, files and a purge.
What is no longer read is the second copy of the target's file. It has the first one's checksums.

**What it gave.** One site of the rig's shape, no clients, budget lifted, third and fourth batch after a start. CPU is all machines' own count, in µs a row for this one site, out / back:

| | all | ring `hot` | ring `cold` |
| --- | --- | --- | --- |
| before | 56.6 / 50.2 | 41.7 / 36.1 | 11.4 / 10.7 |
| after, with `bb1dd2c` ([0442](0442-keeping-the-nodes-busy.md)) | 45.4 / 52.9 | 31.8 / 40.1 | 10.2 / 9.8 |
| the same, later, with `1f0628e` and one call for a file's small parts | 51.5 / 47.8 | 35.6 / 36.1 | 12.1 / 9.2 |

That is 49 against 53, **one pair before and two after, not in turns, and within the noise of these machines.** The profile is surer: the scans that remain cost `hot` 2.4 µs a row and `cold` 1.2, and there were twice as many.
The prototypes had promised 9. A scan here costs less than half of what it did there, and so does sparing one.

Under traffic the saving is smaller still: a bucket that was written since the load is scanned on both replicas, one seek each.
