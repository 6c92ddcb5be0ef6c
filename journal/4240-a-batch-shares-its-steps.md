# A batch shares its steps

**The problem.** A small table's move cost 38 ms of CPU and 176 calls, and raised the p99 of other tables' reads about five times. Its copy was 3 ms of that. The targets were 8 ms, 20 calls and 1.25 times. **The calls are met only in the simulator, and the other two are missed.**

## What a move's calls were

These are counted in the simulator, for each move of a batch in one site, less the idle calls. The small site has three nodes a ring, and tables of one shard. The wide one has 36 and 18 nodes, 12 servers and two movers, and tables of four shards. Each row adds to the one above, and each was counted once.

| calls a move | small | wide |
| --- | --- | --- |
| c3ad84e4 | 60 | 339 |
| Calls of one kind to one node travel in a bundle | 28 | 235 |
| A busy mover gathers them for 12 ms | 21 | 168 |
| Cohorts, one record of a group's logs for each, and fewer looks by the batch | 19 | not counted |
| With the verification by the log too | 17 | not counted |

`MoveCostTest` holds these with the idle calls, which makes 21, and 104 for four shards on 18 nodes a ring. Nine of the 17 are the fill's own `taken`, `load` and `verify`. To bundle `taken` gave 2.7 for 3.0, as a node builds its pieces one after another, so that was dropped.

**Real processes made 45 calls a move,** before the verification by the log. The nodes' budgets end the fills one at a time, so little is shared until then. That is what the cohort is for: moves whose fills end within a second take the rest together. I had expected the catalog's ticks of 100 ms to keep them together, but at 30 moves a second a tick finds only three at each step.

The batch itself made about as many loads of facts as the steps did, as it looked at every queued and moving table each second. It now looks at each of many small ones every third round, and real replicas then read facts 65 times a move, against 92 in an earlier run beside clients. A mover also planned from the facts that its last step had read, except before the mirror and the promotion (37156b11). In the simulator that took its reads of facts from 52 to 40. **That is removed again.** A review showed that a rollback which was accepted during the promotion was then made void by the expiry, and that a paused move took one more step. Three stories now guard that. The figures below were taken with it.

## Why a bundle, and not a call for many shards

A `carry` of many shards would need its own rules for failures, tickets and pace, and so would `purge`, `send` and `cover`. A bundle has none: each request keeps its head, its voice and its answer, so it is only a network that delays. No check of the protocol changed, and every story passed unchanged. Its answer waits at most 25 ms for the slower requests, and the caller asks for the rest. The price is that it saves only frames, system calls and wake-ups, and none of a request's own work.

## The catalog stays on the node's loop

The plan was a second loop for the catalog. A node's control reads its catalog replicas at many places: the note, the fences, the roll call and the joins. The simulator, on one thread, could check none of the races that a second thread would bring. So the node instead encodes the catalog's pages and looks up its rows on other threads, and begins moves' calls in slices of 60 µs between its clients' sockets (`whenFree`). A catalog on a ring of its own shows the most that a second loop could still give.

One site had three nodes, a server and a mover on eight cores. Tables had 100 rows of 1 KB, and 3,000 requests a second went to 20 others, with every answer checked. Four such clusters ran at once on 32 cores and one disk. "Without" is the same build with bundles, cohorts, slices, known facts, the batch's turns and the work beside the loop switched off. They ran in turns, three times each. These are the third batches, of 450 moves, and of 800 without clients.

| | without | with |
| --- | --- | --- |
| CPU a move without clients, ms, with 3 to 5 of compiling and the idle cost | 53, 51, 52 | 43, 45, 40 |
| Of that, the nodes' loops | 17, 17, 17 | 12, 13, 11 |
| Reads' p99 during the batch, ms | 15, 19, 15 | 6.8, 6.8, 7.1 |
| Over that before the batch | 4.1, 5.0, 3.7 | **2.0, 2.5, 2.3** |
| The same in the second batch, with colder JVMs | 11, 6.0, 5.4 | 2.9, 3.0, 4.2 |
| Writes' p99 over that before | 4.5, 2.0, 1.7 | 2.6, 6.1, 5.0 |
| Reads' p99 with the catalog on its own ring, ms | 12, 10, 12 | 5.6, 7.0, 5.2 |
| Reads' p99 over that before, at 10 moves a second | 2.2, 0.8, 0.4 | 1.9, 1.7, 1.5 |
| Long turns of a node's loop after disks and workers, ms a second | 34, 32, 30 | 10, 13, 12 |
| Seconds until 800 were promoted | 19, 20, 21 | 22, 23, 21 |

So a second loop has about a fifth left to give. Writes' p99 during the batch was 23 to 55 ms with, and 52 to 62 without, but their quiet p99 ranged from 9 to 31 on that disk, so their ratios say little. The changes were not timed one by one.

## What binds

- **CPU.** A move writes 41 rows to the catalog, loads its facts 17 times and merges its own 100 rows, each on two or three replicas. The profile is flat beyond that. The scans of the catalog alone take 6 to 7 ms, and grow with each batch, as they pass the rows that were pruned. 8 ms need fewer facts for a move, such as one for a whole cohort, and that is a new format.
- **p99.** A small fill merges its rows in one turn of the loop, and a cohort's seals end in one. Each takes over half a millisecond.
- **Wide rings.** A carry looks at three replicas of its source and three of its target, seven times for each shard. Among a thousand nodes no two of those looks meet, so no bundle helps.
