# Small changes loaded large rows without a bound

**Found by** an outside test. 1,200 documents of 600 KB were deleted during a cut, and at the healing all three nodes of the other site ran out of heap. A node that had missed such deletions ended at every start.

**Cause.** Pages and queues counted the rows that a change brings, about 70 bytes for a deletion. The replica then loaded the old row of each of its keys at once. Clients' batches, carries, fills, ballots, sweeps, salvage and the backstop did the same. Rows of under 16 KiB would have done too: a page has 20,000 deletions.

| option | why not |
| --- | --- |
| Do not load a row that the new one replaces | Its deadline lies in its cell, and a patch or a claim needs the row anyway |
| Read the sizes first, and the rows again once there is room | Two reads for every write, and the sizes may be old by then |
| A bound for each replica | A node has many |
| **Parts, within room that a node's replicas share** | Built |

**Fix.** `WriteQueue.submitInParts` reads 256 keys at a time, and syncs once their old rows have 2 MiB. It takes room for them from the node's `RowRoom`. If there is none, it drops what it has read and waits its turn, so nobody waits while holding any. Reads of many keys take room too, and a node refuses streams' rows once an eighth of its heap, or 48 MiB, waits for the disk.

**Cost.** A sync for every two or three of the largest documents that are deleted. A change that had to wait reads its keys twice. Two amended rows are still merged on the loop, though now only a few in one turn.

**Tests.** `LoadedRowsTest`: without the fix all 12 fail, with 31 to 63 MB read for one sync. The cases `deletes-in-a-cut-end-the-other-site` and `missed-deletes-end-a-node-at-every-start` have the largest documents, and a heap of 192 MiB. The simulator now fails on a call or an answer that no frame holds.
