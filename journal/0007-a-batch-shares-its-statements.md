# The facts of all tables lie on one shelf, and a crowd's calls go in waves

**Problem.** A move writes about 60 facts, each to 12 replicas with a synced commit log, and loads its table's facts about 140 times.
With one partition a table, none of that could be shared. We knew from the first soak: 12 nodes on 8 cores were saturated at
about 0.7 tiny moves a second, mostly by catalog statements. 5,000 moves in 10 minutes need 8.

| option | what it saves | against |
| --- | --- | --- |
| derive MIRRORING, DROPPED and PURGED from the confirmations before them | 12 writes of 60 | a second way for a step to be reached, in the part that must be simplest |
| batches over many partitions | the statement, but each partition is still a message to each replica | |
| hash tables into 4 or 64 partitions | a wave of 7 writes still makes 4 or 7 messages | |
| **one partition, the *shelf*** (chosen) | a wave is one write and one read, whatever its tables | the catalog is one partition on three nodes a site: 70,000 tables took 66 MB |

Only the chosen option was built. The others were counted, not timed.

**Waves.** Calls share a statement only if they are made in one turn of the loop, and at 280 writes a second that take 4 ms each, they hardly ever are. So
a process holds its calls back for up to 60 ms, in proportion to the number of tables that it is working on, and not at all for four or fewer.
A token bucket was the first idea. It would have made one operator who creates tables in turn wait for company that never comes.
Leases, and the loads that a client waits for, never go in waves.

**News rides along.** A lone move has nobody to share with, and wrote its news as often as its facts. The news is now a sheet on the same shelf, written
in the same turn. That was wrong for a new order, as a review pointed out: news that overtakes it costs a whole agenda poll. So that one is still told afterwards.

**Afterwards.** There is no run of the same workload before and after, so no ratio can be claimed.

| | moves a second |
| --- | --- |
| 5,000 moves, one node a site, on a busy machine (journal 0126) | 31, at about 100 ms of CPU each |
| 5,000 moves, 600 servers on 144 machines (journal 0127) | 14 over the batch, and 35 at its best |

**What it does not help.** 600 servers that each take a few orders have no crowd. Creating 70,000 tables through them kept the catalog's
six-core nodes busy, for eight or nine replicated writes a table: the indexes, the fact, the news and four lines of the audit record.
