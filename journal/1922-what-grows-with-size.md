# What grows with size

All real runs here had four cores, which other work shared, and the quick compiler. 200 real nodes have not been run.

## Calls, in the simulator

Two sites had 21 nodes and 15 servers each, and then 210 and 150. Every kind of idle call that we listed grew tenfold. The busiest calls for each creation and each move stayed about level. The servers' heartbeats for each move fell from 32 to 18, and the movers' reads of facts rose from 66 to 86.

## 70,000 tables on three nodes of one site

| | at first | with kept sizes and buckets |
| --- | --- | --- |
| creating them | 209 s | 188 s |
| `status` | 0.4 s | 0.2 s |
| `placement list` and plans | 9.0 to 15.8 s, and up to 22.7 after the batch | 5.8 to 7.7 s |
| served after all servers started | 4.3 s | 2.0 s |
| 5,000 moves, to their purge | 485 s | 272 s |
| the slowest `batch status` | 2.8 s | 4.9 s |

The first run met more other work. In the second we stopped the load and killed the servers during the batch, and 1,307 requests failed then. Neither had a violation. With the mended loop, plans took 4.6 to 6.5 s, and 10 s during the batch: **the target of 5 s is missed** there. Larger pages came after that, and were not measured. With 7,000 tables on ten nodes, plans took 1.3 to 4.0 s before any of this.

| what grew too fast | how we knew | now |
| --- | --- | --- |
| A survey read each table's facts, and up to 1 MB of each of its shards | Reading. Both runs have this fix | A finished order leaves a summary in one partition. Among many tables, one group stands for each. Removing a placement still reads the facts |
| Sizes were measured anew for each plan | 40% of a node | A replica keeps a size until the shard changes |
| Each change of a shard copied the records of all | 38% of a node in the batch | It copies one bucket of 256 |
| An inventory sorted all shards on the loop | A p99 of 725 ms, and 76 afterwards | It sorts those that it gives |
| A loop over items looked at every lane for each | 49% of a server in a plan | It keeps a flag |
| Tidying read the catalog for each replica of each shard, and took 32 groups at a time | Reading | It reads each table once in a round, and takes 256 |
| Each server read each dead node's groups every 2 s | Reading | It reads less often, the more there are |
| Each server wrote the same tables' last use to every site | Reading | One that has a backlog reads first |

Still linear, and dear: a mover that starts loads every table, and so does one that suspects a single group of a loss.

## One node

| `lab bench node --megabytes 8000` | 1,000 shards | 10,000 |
| --- | --- | --- |
| on disk | 630 MB in 51 files | 5,712 MB in 128 |
| served after a start; a reboot | 2.5; 2.0 s | 2.0; 2.3 s |
| memory after the filling; after those | 360; 234 MB | 768; 396 MB |
| open files | 146 | 226 |
| the slowest write during ingests | 45 ms | 43 ms |
| the same in the quiet time before | 29 ms | 1,060 ms, cause not found |

By that slope 4 TB are 60,000 files. The memory includes a cache that had not filled, so these runs cannot project it.

## The scripts

`lab/rig/` was rehearsed with 14 loopback hosts, through a crash and a pause, without a violation. Its last step hung, since nodes that stop gently wait for each other. It now says `stop-now`, which was not played again.
