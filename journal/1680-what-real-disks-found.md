# What real disks found

**The problem.** The node on Cassandra had about 200 tests of its own, and some thirty cases on real disks. The RocksDB node had unit tests of one replica's files, and four cases that CI did not play.
Each old test was read, and its fault was put to real processes of the new node. [1681](1681-the-successors-of-the-tests-of-disks.md) lists them. No run gave a wrong answer, but for the one in the second row.

| what failed | how it was known | what is done |
| --- | --- | --- |
| Clients filled a disk of 500 MiB to its last byte, and the node never opened again. Nobody could delete a table, since the catalog was on that disk | `full-of-its-own-rows` | See below |
| One flipped byte in `identity`, which holds no row, set a whole replica aside. On the two holders of a write, in a cut, that lost the write | a run with that fault | The database names its owner too, so the file is written again. So is `CURRENT`, if there is only one MANIFEST |
| A garbled `note` on each node of a one-site cluster left it with no way to find its catalog | `garbled-sectors` | The note is kept twice, and mended every 10 s |
| A site's only node never came back from damage to the site's own catalog, which counted as an only copy | `changed-in-a-pause` | It is rebuilt empty, as after a lost disk |
| A node whose reads hung stayed `up` for as long as the case waited, which was 2 minutes | `hanging-reads` | A read that stands still for 30 s closes the replica, and the node shows as `down` |
| A move went on past a nearly full replica, and so left the table on two | a test in the simulator | That refusal stops the fill. A node that is quite full is still passed over, as one that had ended was |
| A sector that cannot be read had its replica opened again for ever | by reading | Three failures of one file, over a minute, are damage |
| A kill while a folder was being made left an only replica "damaged" for good | by reading | A marker says that the folder holds nothing yet |
| The backstop reported a corrupt row and never replaced it, since its head was right. No alert fired for `replicas-differed` | by reading | It fetches that row whatever its head says, and there is an alert |
| Each wrong secret wrote a line to the log, and failing handshakes could take two cores | by reading | One line in 10 s. Addresses whose last connection failed share a quarter of a core |

## The last of a disk

Refusing rows below 32 MiB was not enough. The figure was a second old, write buffers still had to be flushed beside their logs, and compaction took what it liked.

| option | why not |
| --- | --- |
| RocksDB's `SstFileManager` | As its source is recalled, it asks for the sum of a compaction's inputs, which is how the old node came to fill its disk with overwrites. Not tried |
| A file of ballast, deleted when the disk is full | It costs every node its size, and helps only once. Not tried |
| **Count what is owed, and halt compaction** | Chosen |

Free space is measured again after each MiB written, and write buffers count twice. Compaction reads at most half of the free space in a second, so a look every 500 ms halts it in time, below 16 MiB.
A disk that was 58% full was seen at 96% while compaction ran, so for ten minutes after a halt the replicas take turns. The start had made that compaction due, by flushing the logs, so one that is not urgent now waits for 30 s after a start.
The catalog's rows are taken down to 4 MiB, so leases go on and a table can be deleted.

## Telling a hung read

Its age says nothing: a scan may be long, and a thread of the idle class may get no core for many seconds. A read hangs only if, at 60 looks in a row, its thread is in native code, has used no CPU since the last, and is asleep in the kernel.

## Can the tests fail?

`power-loss-control` loses writes, as it must. With the proof made to agree with any disk, the test of a log that is cut between two records failed, on the first rows that the node showed.

## What stays

- A replica is rebuilt whole, beside the folder that was set aside. A node that is over half full, and finds all its replicas damaged at once, has no room for that.
- The backstop cannot replace a corrupt row whose version has grown. It reports that row in each round.
