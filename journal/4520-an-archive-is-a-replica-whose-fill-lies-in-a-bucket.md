# An archive is a replica whose fill lies in a bucket

## The problem

`cold` still keeps three copies in each site. A prototype had put a bucket below the disk, so that a local value hid the bucket's. Every write then had to read the old row from the bucket: a put took 55 ms and nine reads, and **one missing object stopped its whole group's replication.** A node that had missed a fill uploaded a second copy, a batch of 1,000 gets took 11 s, and calls with many keys timed out.

## The design

Rows merge in any order, and a replica that has yet to get its fill already takes writes and streams. So the disk of an archive's replica simply stays in that state. The fill goes to the bucket, and reads merge the two.

| choice | the other way | why |
| --- | --- | --- |
| Reads merge, and writes never look | A local value hides the bucket's | Streams, joins and clones need no bucket. A put reads it only for its version |
| One entry on the disk for each block of 32 KB, and no index in memory | An index for each object, in a cache | Snapshots, clones, old disks and purges need no code of their own. One seek finds a block, as none overlap |
| Each receiver archives the rows that it is sent | The builder makes objects | No sender changes, and small tables and loose rows are archived too. It costs CPU: see below |
| A replica borrows a neighbour's block if its own piece covers all rows in it | Copying a neighbour's index | A load then still brings nothing but its own rows, so lineages and proofs stay as they are |
| Rows with a deadline stay on the disk | Archive them too | The index of deadlines is kept by writes, which do not see the bucket |
| Replicas delete objects, once all three have purged | Movers, once a quorum has | Only a replica knows of its folders in `aside/`, and of its uploads under way. A dead node keeps the objects until it is replaced |
| A tombstone stays for each purged shard | None | Without it an old disk could not tell a purge from an unmounted or emptied bucket, and would either never be purged or drop rows |
| No cache | A cache of blocks | Idle tables gain little, and a lost object shows at once |

Archives have their own workers, room for rows, hedges and record of the nodes' paces. With a shared record, an outage of the bucket would have had every other table's reads pass over all three nodes.

## What it costs

`lab bench archive --megabytes 200 --movers 1`: one site of three nodes, with SeaweedFS behind a delay of 20 ms, all on four cores of a busy machine. Each build ran once, and the figures are the medians of its rounds, of which the first is on cold JVMs.

| | on each replica | a get, ms | a batch of 1,000 gets, s |
| --- | --- | --- | --- |
| The SDK for each read, a hedge after 400 ms, and blocks' entries through the write-ahead log | 1.52% | 31.5, 26.1, 27.0 | 1.53, 1.73, 1.24 |
| Signed links, a hedge after 1 s, and entries in ingested files | 0.19% | 25.4, 24.3, 24.1, 24.4 | 0.84, 0.73, 0.74, 0.85 |
| The targets | 2% | 30 | 1 |

The links and the hedge were not measured apart. The slowest batch took 1.28 s, in the cold round. The bucket had 43.7% of the documents' bytes, in 12 objects, and a put took 26 ms.

A batch is 2,000 reads of the bucket, which wait for 20 ms at 128 to a node: 0.1 s. What stands in the way is the CPU of SeaweedFS, which took 1.3 cores beside 0.3 for each node. The second replica's read could go, if it answered only that it has the same block.

**A move into an archive took 150 µs of CPU a row,** against 67 to 75 into `cold` on colder JVMs, and 42 to 49 out again. Each of three receivers unpacks the piece, compresses or compares it, and reads it back. That was not profiled.

## What failed

A replica first borrowed only blocks of which its piece had every row. The scenario then found 8% and 15% more bytes in the site whose node had missed the fill, and a simulated test 45%. A copy leaves out every key that was written while its receiver was away, and one such key spoiled its whole block. Counting the rows on the receiver's own disk as well changed nothing, since it copies before it has caught up. Now a copy between replicas may lack keys, as its verification compares every row anyway.

## What still binds

- Moves that wait for a bucket keep their places in the mover's queue, as those off a dead ring do.
- Only a move writes to the bucket. A table that is imported or restored into an archive stays on the nodes until it is moved again, and no plan proposes that.
- Replicas that take a piece at the same moment each upload it, under one name. A piece that is cut anew while one replica lacks the first try can leave a second copy of that piece.
- A put that has failed may land after an erasure has ended. The next listing deletes it.
- The backstop goes by the bytes on the disk, so it reads only about 1.3 GB of each replica's objects in two weeks. A lost object is mostly found by a request, a backup or a move.
- A simulated read of the bucket takes no time, so only the scenarios show what waits for one.
