# Files under kills and losses of power

The node now deletes and replaces SSTables by rules of its own, so a mistake there loses rows on all replicas alike.

**What a review found.** None of these was seen to lose a row.

- `pendingCompactions` went to 0 while replaced files were still on the disk, and while small purges had freed nothing. The rig takes that figure for the end of disk work. It now counts both.
- Cassandra's start refuses a compaction's log if the newest file of an input has gone and an older one has not. Its comment says that it deletes the oldest first, but its running code deletes in any order.
  The node would have taken a kill in a purge for damage, and read all its data again. We found this in the source, and did not reproduce it. The start now removes SSTables that have lost their data first.
- Readers of one file are equal, though one that Cassandra opens early shows only a part. A summary of that part could have hidden the rest from reads. Only a stock compaction opens early, in the second after a change of the schema. A summary now holds for one reader.
- The small load synced once for each shard, where its comment said once for each node.
- Two tests of loads by file had come to run through the memtables. One failed at its premise, and **the other passed without testing what it names**. Both now ask for a file.

**Kills.** `BulkOnNodesIT` now kills a node as soon as a compaction's log shows, once in a split and once in a deletion. It then counts the rows on each replica, and requires that the node did not mend itself from the others.
The short forms of eight crash and disk scenarios passed at e0d83bb with 312 moves, and at 4b3f213 with 392. Their tables are small, so most of their loads make no file.

**Power.** Three virtual machines of one ring, with memtables of 48 MiB and 30 tables of 0.4 to 10 MB, so that loads took both paths. Clients sent 300 requests a second while all tables were moved, cancelled and rolled back without a break.
All three machines lost their power together, six times, so that no replica could make up for another's loss. For five of them, each node was first frozen at a chosen moment:

| loss | the nodes were |
| --- | --- |
| 1 | anywhere |
| 2 | between committing a deletion and deleting the files |
| 3 | just past showing a new file |
| 4 | writing a compaction's output |
| 5 | beginning a flush |
| 6 | in a deletion: one before its commit, two after |

The nodes ran e0d83bb until the second loss, and 7f59054 after it. We read their logs after the first five: each came back as unproven, never as damaged. No file was ever set aside. Nearly all those starts found a torn end in the commit log, so unsynced writes really were dropped.
After 931 moves, cancels and rollbacks an audit found every document: 214,695 reads and 33,563 writes, no violation. Over half of the requests failed, since the ring was frozen or down for most of the time.

**Not shown.** On these machines any sync saves all new names, so a missing sync of a folder would pass. We did not take a sync out to see the test fail. The flush after small loads came later, and has been through a kill only.
