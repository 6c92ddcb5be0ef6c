# A fill keeps its slow replicas, and what a row still costs

**The problem.** On the rig the two slowest of 36 nodes fell behind, were taken for absent, and copied 2 GB again from their neighbours ([4360](4360-where-the-time-of-a-batch-goes.md)). Pieces queue at the slowest receiver, so a wait of 5 s says nothing about whether it is stuck.

| change | shown by |
| --- | --- |
| A sender asks a late receiver whether it still stores half a piece a second, and waits up to a minute if so | `SlowReceiversTest`. Each of its three such cases fails without its change |
| A replica that has missed pieces loads only those. It copies no shard whose load or verification is waiting | the same, for the first half |
| The less busy of two replicas builds each chunk, and the quickest receiver reads it back | the same, for the first half |
| A fetched piece has 16 MB, and takes in a short tail. A table has 8 lanes for each group, and not 4 | 18 files in place of 42 for 300 MB |
| A pass builds its next piece while two travel, and a chunk goes on within a huge prefix | One prefix of 300 MB: 10.7; 10.7; 10.5 s before, and 3.7; 3.5; 3.5 after |
| Patched and large rows move in place, and a row's checksum makes no object | The table below |

None of these was timed by itself on the rig. Together, and measured as in [4200](4200-files-travel-beside-the-loop.md), they took a row from 28.9; 26.6; 26.8; 25.2 µs to 21.9; 22.1; 22.0; 19.2.

## All of 4200 to 4202 together

On a quiet machine of 32 cores, in three alternating runs: one site, one table of 600,000 rows, no clients and no budget. Each run made eight moves between 16 and 256 shards, and the last four count. CPU is that of all processes, with the compilers. The second build has the other changes of its time too.

| | c3ad84e4 | 2275a2dd |
| --- | --- | --- |
| µs a row | 36.3; 30.7; 30.9 | 19.6; 22.2; 20.1 |
| The median s until `purged` | 4.3; 3.3; 3.6 | 2.4; 2.5; 2.9 |

**The target of 14 µs is missed.** In two runs the last move took 4.0 and 4.1 s at the usual CPU, and nobody has looked for the cause. Four sites on five busy cores took 121 and 123 µs a row without the compilers, and 151 and 147 with them. That was the third and fourth move of 150,000 rows, without clients.

## By the kind of row

The workers' µs, in three moves each. These two clusters did not take turns, and the machine was busy.

| | before the last two changes | after |
| --- | --- | --- |
| 1 KB | 16.9; 19.1; 17.3 | 16.1; 16.1; 15.9 |
| 100 bytes | 4.9; 4.0; 5.0 | 3.5; 4.1; 3.7 |
| a deletion marker | 4.4; 4.0; 3.5 | not run |
| 1 KB, patched, in a table of 40 MB | 31.3; 30.6; 29.7 | 21.4; 21.8; 21.6 |
| each KB of rows of 100 KB | 18.1; 17.8; 30.4 | 11.7; 11.1; 11.5 |

In all processes a row of 100 bytes then took 5.0 to 5.7 µs, and one of 1 KB 20.2 to 20.6.

## What stands in the way

A profile of a million rows of 1 KB on that machine, before the last two changes, in µs a row:

| | |
| --- | --- |
| LZ4 | 3.5 |
| The rest of building | 2.0 |
| Three scans: the builder's, the verifier's and the reading back | 2.2; 2.2; 1.8 |
| Writing three files, of which 1.8 is the kernel's clearing of new pages | 3.1 |
| Checking them: from the disk, and their blocks | 1.0; 0.8 |
| Sending and fetching | 1.9 |
| Ingests | 0.7 |
| Loops and the mover | 1.9 |

Decant's own code is under a tenth of that, and so are the crossings of JNI, so batching those would gain little. RocksDB's blocks hold the storage's id in their keys, and must therefore be taken apart and compressed again. Only keys without that id would end the first two lines.

**Considered, and not built.** Direct writes would save about 2 µs, but leave the new copy cold for its clients. Comparing one checksum in place of the blocks' would save 0.5. The receivers still wait for the one that reads back, and a worker blocks for each fetch and each write. Where those take milliseconds, a node's few threads may bind before its budget does.
