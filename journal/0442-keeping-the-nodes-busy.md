# Keeping the nodes busy, and the size of a piece

All on one site of the rig's shape, with the rig's batch.

**Problem.** A budget that is not used is lost. Busy cores on the nine storage machines, every 3 s of a batch of 33 s without clients:

    1 9 25 22 22 10 1 1 6 4 3

| what was idle or wasted | why | what was done |
| --- | --- | --- |
| the first 6 s and the last 5 | each call to the catalog waited 500 ms for company | 100 ms (`55a1b0c`) |
| the gap near the end | 15 tables are large, and a mover let in 8. The rest began only when one of those was promoted | 16 (`1f0628e`) |
| every table's first 2 MB went through the memtables: 7% of all rows | that chunk was how a pass learnt the table's size | a load asks the files' indexes (`bb1dd2c`) |
| a loaded table waited behind 200 new loads to be compared, while clients changed it | one line in the mover, one priority in the node | a line and a priority of their own (`bb1dd2c`) |
| the first slices of a huge table lie in one shard, on three nodes | they went in order | they go far apart. Reasoned, not measured by itself |

With a share of 18% and 4,500 requests a second the nodes are then busy from the third second to the last, and the 1 GB table leaves no tail. That batch took 55 s:

    7 12 13 13 14 13 14 13 12 11 10 11 12 11 11 11 12 11 6

Four such batches gave 108, 118, 106 and 118 MB/s. Large tables come first because plans list them first. One that comes last would leave a tail of its own; that was not tried.

**Pieces**, in turns of 2 s during those batches and later ones. "Typical" is the median of the seconds' p99, in ms, for reads / writes. Each line has about 90 s a side.

| against 256 KiB, unsynced until its end, at ordinary priority | typical p99 | pooled p99 | bytes a second | |
| --- | --- | --- | --- | --- |
| all pieces 64 KiB | 10.9 / 19.3 → 10.6 / 19.1 | 11.8 / 21.5 → 12.3 / 22.6 | 0.76 | no |
| a sync every 512 KiB | 11.0 / 20.1 → 10.5 / 18.4 | 12.3 / 22.5 → 11.8 / 21.5 | 0.93 | so it was tried again: |
| the same, a second time | 10.4 / 17.5 → 10.5 / 17.2 | 15.3 / 24.9 → 15.9 / 25.8 | 1.02 | no |
| `SCHED_IDLE` | 10.4 / 17.3 → 10.7 / 17.4 | 15.2 / 24.6 → 16.0 / 26.1 | 0.95 | no |
| **1 MB where nothing is sent** | 10.9 / 17.5 → 10.4 / 17.2 | 16.5 / 26.5 → 14.7 / 23.9 | 1.04 | kept |
| 1 MiB for files and pages that are sent | | | | no verdict: the JVMs were cold, and a switch that did nothing differed as much |

The first two lines are means of two cells each. The gain that was kept is small, and that run had no such idle switch. It is what the profile suggests, too: each read of a scan seeks and decompresses anew, for a fifth of its cost.

**Wrong guesses.** That smaller pieces would be gentler: they pay for more wake-ups, and clients feel the CPU, however it is cut ([0401](0401-what-a-core-of-background-work-costs.md)). And that the syncs of
[0043](0043-what-clients-feel.md) would come back. They were written, and dropped after the second run: on a disk of its own a node does not need them.

## One table of 10 GB: missed

From 16 to 256 shards at `ae8dd37`, on six nodes and a builder, at the default share, with all 4,500 requests a second on that table, held for 8 s in every 24. The JVMs had not loaded a file before, and the hosts stole half a core of each node.

| seconds | of them not held | |
| --- | --- | --- |
| 0 to 40 | 32 | 2% reported. The first 16 chunks, 2.5 GB, all advance together, so none shows until most are done |
| 40 to 80 | 24 | **next to nothing was written.** One node's budget went to compaction, I take it: two were pending, and the status named that node |
| 80 to 184 | 72 | the rest of the load, at about 100 MB/s while running |
| 184 to 232 | 32 | still comparing, when the machines had to go |

So it had not been promoted after 160 s of running time, against a target of 150, and its p99 was not counted. One of the two load processes reported its failures, which were none. It was tried once.
Compaction goes strictly before loads and every replica must take its files, so one node's merge stops its site. To try next: no merging of a storage that is being moved away, or a fixed part of the budget for moves.
