# Size on one machine

Other work filled all 32 cores throughout. Threads of the large runs waited up to twelve times as long as they ran, so their counts mean more than their times.

## 200 nodes and 100 servers

Four sites came up twice, in 105 and 143 s. **Neither run got beyond creating tables.** We ended the first at 42,000 orders, when its movers spent up to 65% of their time collecting a heap of 192 MB.
We ended the second at 14,000, when the machine was short of memory. At that moment a plain node had 46 threads, 119 sockets and 139 MB, a server 16, 57 and 127, a mover 16, 259 and 434, and a node of the catalog 55, 191 and 544.

One site of 50 nodes and 60 servers did create 70,000 tables, in 242 s. Here is each process, beside a tenth of that size:

| | idle cores | MB | threads | sockets, idle | sockets, serving |
| --- | --- | --- | --- | --- | --- |
| a server | 0.006 to 0.004 | 140 to 133 | 16 to 16 | 17 to 61 | 22 to 124 |
| a mover | 0.024 to 0.031 | 225 to 337 | 16 to 17 | 13 to 104 | 13 to 104 |
| a node of the catalog | 0.047 to 0.078 | 293 to 520 | 54 to 51 | 37 to 163 | 37 to 168 |
| another node, at the full size | 0.013 | 178 | 46 | 78 | 81 |

None of its 38,786 counted requests failed, but their median took 744 ms for want of cores. Its outages were not played. Its batch had promoted only a few moves after 98 s, and we ended it.

| what grew too fast | how we knew | now |
| --- | --- | --- |
| Each server that created a table called every node of every site. For 600 of each that is 360,000 connections | Reading | Where a site has over 24 nodes in a ring, its mover posts their gauges in the catalog |
| The shared catalog had the leases' write buffers of 2 MB | 17 small files lay above 120 MB. Compaction took 18% of the node, and seeks 22% | 16 MB |
| A read of a partition made two scans | 13 and 7% of that node | One |
| Equal answers were merged and compared row by row | 20% of a mover, and 5% afterwards in one site | They are only checked |
| Each load kept 256 creations in flight, and ordered all before it waited | Reading | Waves, which shrink with its share |
| A survey's calls held ever fewer shards, the more groups there were | Reading | It gathers each group's shards first |
| The look for expired documents sorted all shards on the loop | 4% of a node with 70,000 | It sorts those that are due |
| Purged shards kept their sizes | 140,000 entries for 70,000 tables | They are dropped |
| Reclaiming listed all files for each purged range | Reading | Once |

No other gain was measured by itself, and the last three came after all of these runs.

We meant to have each server load every table beforehand, and did not. That is 10 million loads in a site of 150 servers, while clients' hints send a table's requests to only twelve of them.
A mover that starts still loads every table.

## Plans, and half a year of moves

One node and two servers had 70,000 tables, on two cores. The same 5,000 moved 26 times, after which time ran out. No request failed in those batches, but the record was not checked.

| batches | seconds to the purge | plans and `placement list`, in seconds |
| --- | --- | --- |
| before any | | 0.8 to 2.1 |
| 1 to 3, beside another cluster | 87 to 102 | 1.0 to 5.5 |
| 4 to 12 | 53 to 63 | 0.5 to 1.7 |
| 13, cause not found | 123 | 0.9 to 1.9 |
| 14 to 26 | 61 to 73 | 0.6 to 2.1 |

So batches got about 15% slower, and then stayed level. We did not find out whether that is the catalog, which had 369 MB by then. This one node also kept the records of all 130,000 purged shards.
With 50 starved nodes, the quick compiler and a heap of 192 MB, the same answers took 3.3 to 5.6 s.

## One node

| `lab bench node` | 3 GB in 1,000 shards | 30 GB in 10,000 |
| --- | --- | --- |
| on disk | 2,175 MB in 72 files | 21,223 MB in 363 |
| memory after the filling; after a restart | 675; 371 MB | 2,300; 614 MB |
| threads; open files; idle cores | 78; 162; 0.027 | 80; 453; 0.035 |
| the slowest write when quiet; during ingests | 38; 719 ms | 159; 244 ms |
| served after a start; a reboot | 10.2; 17.7 s | 8.7; 17.7 s |

After the reboot the tables' replicas had joined 1.6 and 2.3 s after the node listened. Then a lone node waits out the leases that it may have forgotten.
Entry 1922 has 2.3 s there. The benchmark stops after five good seconds, so it probably ended before those leases did.

To project memory, we opened the large node's 318 files of tables 40 times in one process. Each file took 13 kB, of which 5 lie in the cache, and 0.08 ms to open from the page cache.
So 4 TB are 60,000 open files and 0.8 GB. A cold disk, and the pause of an ingest among that many files, were not measured.

## Two cores

The demo took 59 s after its build. `mvn verify` had reached the eleventh of 17 modules after 14 minutes, on cores that builds shared.
It took 10:18 with two modules at a time and without the simulator's long tests. With three seeds for eight, and the quick compiler for the other tests, it took 9:52. `-Pall` still runs all of those tests and seeds.
