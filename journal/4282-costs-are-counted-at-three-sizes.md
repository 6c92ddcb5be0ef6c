# Costs are counted at three sizes

**The problem.** A cost that grows with the cluster shows only on hundreds of machines. `FlatCostsTest` counts the simulator's calls in two sites, with a server for every twelve nodes, in about a minute.

| calls (of those, at the catalog) | 12 nodes in a site | 36 | 108 |
| --- | --- | --- | --- |
| An idle node's, a second | 14.3 (3.9) | 10.7 (2.2) | 9.5 (1.6) |
| A get | 2.9 (0.7) | 2.8 (0.6) | 2.7 (0.6) |
| A put, at three a second for each node | 18.2 (0) | 18.5 (0) | 18.3 (0) |
| A move from four empty shards to eight, to its purge | 2,217 (662) | 1,736 (305) | 1,686 (163) |

It fails if a figure grows by a quarter from one size to the next. It does not notice a cost that rises at all sizes alike. The network's interceptor does the counting, so no product code knows of it.

**Two wrong counts.** Windows of 2.5 s had all of the ten-second chores or none, which looked like growth. And with tables in proportion to the nodes, a get's calls at the catalog rose from 0.24 to 0.61. That was `LastUses`, whose writes grow with a server's tables up to 64 in a period. All sizes now have enough tables to reach that bound. It is also why a get shows more than its two reads.

**What still grows.** A feed's call that finds nothing asks every group, and a ring of large disks now has four times as many. The groups of this test are those of small disks.
A token's first burst still grows with the servers. Cutting each server's savings to its share would bound that, but would refuse a client who is within its rate and spreads it unevenly. It needs one counter for the site, from which servers draw.
