# Groups go by the size of the disks

**The problem.** Every node had two replicas, with the same neighbours. At the manual's sizing those are 2 TB each, and a disk has 1.4 TB free. On 1,125 paper nodes the real planner rebuilt none of a dead node's replicas, and drained none.

| option | what is known | verdict |
| --- | --- | --- |
| Eight shuffled replicas on every node of a ring of twelve | A prototype: a write at a small machine's rate made 13.7 calls in place of 8.7, idle calls doubled, and an import took 140 s in place of 42 | Small machines pay for nothing |
| By the disk's size alone | A disk of 500 GB that is 75% full still has two replicas that fit nowhere. Fitting depends on the share of the disk, and only the time on its size | Not enough |
| By what the ring holds alone | The first groups would be full before the others came, and most tables would have to move | Not enough |
| **By the size at founding, and eight once a placement fills an eighth of the disks** | Below | Chosen: `GroupSizes` |

A ring that holds little on small disks has the groups and neighbours that it had before.

**The planner,** on 1,125 paper nodes with 4 TB on 5.4 TB: a dead node's eight replicas of 500 GB go to eight nodes in one round, and a drain moves all eight. Neighbours are drawn by lot, so two of the eight may share a source. The first node that I looked at had that.
A plain shuffle also left racks uneven, since a round could end with three nodes of one rack. Each rack is now shuffled by itself.

**On real processes,** twelve nodes on a file system that claims 5.8 TB began with eight replicas of each of two placements. One was killed under 200 requests a second. Its replicas were copied from six neighbours, and no request failed or was wrong. All shared three cores, so that run says nothing of speed.

**Old rings** get their new groups from a mover, and `plan rebalance` fills them. On 300 paper nodes that took five plans, since each may fill the disks only to 85% until its old copies are purged. They moved 72% of the tables.

**Four times the groups held loops.** With 3,000 groups in four sites, in a test's JVM:

| step | at first | now |
| --- | --- | --- |
| Planning a placement's groups | 13 s in the prototype, then 1.6 to 2.0 s | 0.34 to 0.47 s |
| Asking whether 112 new nodes have their shares | 4.8 to 5.6 s | 0.05 s |
| Choosing a table's groups | 17 ms | 2 ms, from a sample |
| One look at a site: at rest; with 112 new nodes | 0.05 s; 0.55 s | the same |

## The clone

**It keeps its progress.** Copying a checkpoint file by file would also outlast the source's restart, but needs a new port, in the simulator too. The mark of a half clone now holds its cursor instead, and it goes on only in the same snapshot. A real node that was killed at 705 of 1,311 MB went on from 669.
Going on in a later snapshot is wrong: a shard that was purged in between would be called filled, and have no rows.
I nearly missed that a source answered *any* cursor with its last page, once it had sent that. A half clone that was put back would have skipped all in between. A test now plays that.

**Its rate,** for one replica of 1.2 to 1.3 GB, with the full compiler. All processes shared three cores of a busy machine, and the new node's JVM was cold.

| MB/s | a page at a time | the source reads the next page meanwhile |
| --- | --- | --- |
| No clients | 96 to 175 in twelve runs, median 130 | 192, 232, 175; later 126, 130 |
| 400 requests a second, in turns | 84, 92, 118, 132 | 101, 78, 145, 119 |
| The reads' p99 in those runs, where it was 10.4 ms without a clone | 14.6, 19.1, 8.6, 11.0 | 18.4, 14.8, 10.3, 10.6 |

An earlier run under load had 142 MB/s with reading ahead, at 2.4 times the p99, and 109 to 118 without, at 1.2 to 1.4 times. So reading ahead gains only where a core is free, and these runs cannot show more.

**What binds.** 500 GB in an hour needs 139 MB/s from each source. These rates give 36 to 66 minutes without clients, and 57 to 107 beside them on shared cores, all after the 15 minutes of `replaceAfter`. So the hour is not shown under load. Eight sources were never timed at once.
A gigabyte costs the source about 5 core-seconds and the new node 9, to take rows apart and build files of them again. Copying the files as they are would remove nearly all of that.
