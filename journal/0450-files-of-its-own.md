# A large storage has files of its own

**Problem.** All storages of a placement shared every SSTable. In a6d72fd a purge therefore parsed each row three times (12 to 15 µs a row in a site), and a load owed a compaction that was
only put off ([0042](0042-compaction-put-off.md); 25 to 35 µs by estimate). On the rig `hot` held 117 GB after five batches of 5.8 GB.

| option | why not, or what it gave |
| --- | --- |
| a Cassandra table for each storage | 70,000 tables are far beyond what its schema takes, and each move would change the schema in every site. Not built |
| a storage's partitions next to each other in token order | Needs a partitioner of our own, so no ring of stock nodes. Not built |
| the mover tells the nodes which files to delete | One wrong or late request would lose rows. Refused, as in [0221](0221-a-purge-that-ends-and-frees.md) |
| **the node compacts the table itself, by storage** (b7c4c3d) | What a file holds is read from its index, so a flushed, loaded and streamed file are judged alike. A partition is dropped only for its own synced tombstone |

A flush still writes one shared file, which is then split. Splitting in the flush would save one rewrite of what clients write, about 1 MB/s a node on the rig, and need hundreds of open writers. It was not built.

**What it costs now.** One site of 6 `hot` and 3 `cold` machines of 2 cores, the rig's data, budget lifted, no clients, at 00b5206. In two batches, compacting and deleting took 2.5 and 2.2 s of CPU on the two `hot` nodes
that we looked at, and 0.7 s on a `cold` one: **about 1.4 µs a row**, of 68 to 82 in all.

**Twenty batches**, on the same machines under 1,500 requests a second, at 7f59054 after a restart. Odd ones go out and even ones back. The data had moved eight times before.

| batches | 1, 2 | 3, 4 | 5, 6 | 7, 8 | 9, 10 | 11, 12 | 13, 14 | 15, 16 | 17, 18 | 19, 20 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| MB/s out | 96 | 133 | 146 | 148 | 136 | 150 | 136 | 142 | 150 | 146 |
| MB/s back | 113 | 119 | 127 | 129 | 125 | 140 | 127 | 124 | 130 | 134 |
| storage cores in the dearer quiet time around the first of them | 5.3 | 4.0 | 3.6 | 3.4 | 3.3 | 3.4 | 3.4 | 3.5 | 3.5 | 3.5 |
| around the second | 4.6 | 4.4 | 3.7 | 3.9 | 4.0 | 3.8 | 4.4 | 4.0 | 3.6 | 4.1 |

- The first four include the JIT's work. The quiet times were only 12 s, and those cores are all of a request's cost: we did not count the files that a read opens.
- **Disk work** ended 7 to 19 s after the last promotion, and that includes the steps up to the purge. The rule for shared files has [changed since](0451-when-a-shared-file-is-rewritten.md).
- A `hot` node had 698 to 731 files before and 694 to 699 after, and never over 1,090. Its data took 1.83 to 1.89 GB at the end. Two nodes had 1.79 and 2.06 GB after the second batch of all.
- **Room.** A `hot` node's disk was at most 2.1 GB above its least, where the plan's sizes give it 3.0. A `cold` one took 1.3 GB of 2.7. The plan does not count on compression, and this data compresses to 0.6 and 0.4.
- None of 3.0 million requests failed, and the checker found no violation.

**What many files cost, which we had not expected.** In a profile of a `hot` node during a batch, 44% of the Java samples of bulk calls were bookkeeping that grew with the number of files.
Each mark in the change log made the name of every file. Each new file did that too, wrote the whole list of covered files, and sorted Cassandra's interval tree twice. The next *client's read* then rebuilt our index.
Since 7f59054 the names are kept, the list is appended to, the tree is built only if something asks, and the index is extended in place of being rebuilt. In 80 s of batches, marks fell from 339 samples to 34, and taking files in from 416 to 148.
Those are two profiles, not turns. The speed hardly showed it: out took 45 to 48 s before, and 40 to 45 after.

**No gradual deleter.** We feared that deleting gigabytes would stall the commit log's syncs, as the disks discard freed blocks. A program synced 250 small writes a second while files were deleted in every other slot of 2 s, eight rounds each:

| deleted in a slot | p99 in ms, deleting / not | the slowest |
| --- | --- | --- |
| 16 files of 32 MB at once | 2.3 / 1.8 | 50 / 4 |
| the same one by one | 1.5 / 0.9 | 6 / 2 |
| 2 of 256 MB | 2.3 / 2.0 | 8 / 26 |
| 64 of 2 MB | 1.3 / 1.4 | 5 / 7 |

So files are deleted whole, 16 at a time, and the budget is charged 1 ms a file and 0.2 ns a byte. That gives 1.4 s where Cassandra's deleting thread took 1.1 to 1.3.
