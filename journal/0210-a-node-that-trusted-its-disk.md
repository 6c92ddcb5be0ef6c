# A node that trusted its disk

**Problem.** An attack on real clusters found three ways in which one bad disk spoiled more than itself.

- Eight zero bytes in one `Filter.db` hid 1,000 documents. A catch-up compared only the data, and streamed the whole SSTable, filter and all, so two replicas then agreed that the rows did not exist.
- One flipped bit in a `Data.db` killed its node each time a neighbour's catch-up read it: 11 times in 150 s. A replica that had missed a load adopted such a file unchecked.
- A node on a copy of its neighbour's disk took that one's token.

Cassandra checksums the data and the statistics. It believes the filter and both indexes, and a wrong one says "no such row", which looks like an answer.

## How to check the rest

| option | for | against |
| --- | --- | --- |
| rebuild filter and indexes at each start (not built) | no new files | reads all the data at every `kill -9`; nothing while running |
| a checksum for each component, verified at the start and by a slow scrubber (not built) | no reach into Cassandra | the indexes are mapped, so a running node answers wrongly until the scrubber comes: days, on a large disk |
| an SSTable format of our own (not built) | a supported hook | it needs another name, and no stock tool would read the files |
| **a checksum for each 4 KiB page, verified as an index is read, and also at the start and by the scrubber** | no wrong answer at any time | replaces a private field of Cassandra's; 4 bytes of memory a page; a CRC of 4 KiB for each page that a read visits |

The cost to a read was not measured. The node runs on one tested release of Cassandra, and does not start if the field is missing.

The checksums lie outside the table's folder, because a compaction's log records how many files each SSTable has. They are not synced, and an SSTable without them is taken as found.
To call that damage would make two nodes that crashed just after a flush wait for the other sites.

## What to do on finding damage

| option | verdict |
| --- | --- |
| end, as `disk_failure_policy: die` did, and mend at the next start | needs a supervisor, which `control` and a local cluster lack |
| drop the SSTable, close the ports, catch up and reopen, in the running JVM (not built) | a second path to recovery. Reads in flight, the bulk port, the change log and compactions each need to be told, and system tables cannot be mended so |
| refuse only the tokens that the file held (not built) | a flushed file spans nearly all of them |
| **condemn the disk, and `exec` the same command line** | one path, which every `kill -9` test already takes. A run never forgets anything, which is what the catch-up's new rule needs (0211) |

From the failed read to "Caught up" took 8 and 9 s in two cases with a few hundred rows, on a busy machine. The whole SSTable goes, also when only its filter is bad. Salvage would help only when a second replica has lost the same rows.

**Between nodes** we turned `stream_entire_sstables` off rather than check those streams: the receiver then takes only checksummed chunks, and builds the rest. A large catch-up will be slower for it; by how much was not measured.

**The commit log** needed a reader of our own. By Cassandra's source, its replay passes over any bad entry in the last segment, takes a size of zero for the end, and does not checksum where a sync marker points.

## What was run

Each of the eight `DamageCases` failed on the node as it was. In four of them a node answered that it had none of 100 rows: with a zeroed filter, a zeroed index, a changed commit log, and after the swap of 0211.
The scenarios below ran once each, in their short form but with more faults, on a machine busy with other work. The long forms were not part of this.

| scenario | faults | moves | violations | failed requests |
| --- | --- | --- | --- | --- |
| `bad-disks` | 24 | 209 | 0 | 0 of 78,928 |
| `bad-disks-wide` | 40 | 169 | 0 | 0 of 71,491 |
| `two-bad-disks-wide` | 16 | 116 | 0 | 6,268 of 66,007 |

## Wrong guesses

- That Cassandra reports all damage to its error handler. A bad `system.local` came out as an exception from the start, at every start. The first run of the test showed it.
- That a node without `system_schema` is like an empty one. Its commit log brought the schema back *on disk*, after an empty one had been loaded, and the schema's version is taken from the disk. The node agreed with its peers,
  had no keyspace to pull, and **logged "Caught up" after 0.2 s**. We saw it in the log; the test's assertion did not. The commit log now goes with the schema, and the schema is reloaded before any catch-up.
- That a hints file's header is checksummed in the order of its bytes. The first check threw away every good file, and no test failed, since nothing rests on hints. A test now holds a header that Cassandra wrote.
- That the same command line is always safe to run again. A node in its first life has `--founding` on it: it would have waited for every other node before taking clients, and believed a disk that was wiped beneath it. Found by reading; the flag is now left out.

## Left

- A byte that changes between being written and being checksummed.
- A loaded file that has gone bad is offered, and refused, every 3 s until its writer's scrubber finds it, or for 30 minutes.
- Nothing empties `unreadable/`, and a node needs room for both copies.
