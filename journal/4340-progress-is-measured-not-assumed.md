# Progress is measured, and not assumed

**The problem.** Outside tests found three ways in which a status misled. A throttled batch of 100 small tables showed 0% and an ETA of 6 minutes until 78 s, and was done at 92. A move stood still for a whole pass within one large prefix. A batch with one large table showed 3m14s left, and ended 19 s later.

All three had one cause: progress was read from checkpoints. A small table writes none, a checkpoint counts hashes, and the load and the verification each counted as half. The batch then scaled a forecast of 50 MB/s and 20 moves a second, in which its moves outweighed its bytes under any low rate.

## The options

| option | why not, or why |
| --- | --- |
| More checkpoints, with bytes | A write for each small table, which is the fixed cost that a batch can least afford. It says nothing of the queue or of the rate. Argued only |
| The fraction as elapsed time over elapsed time plus the ETA | It meets the promise whenever the ETA does. But a move that is stuck beside others creeps to 99% without a row, and one early guess that is too low inflates it for good. Argued only |
| **Each busy mover posts one row a second** | Built. The row has every fill's remaining work, the queue and the measured rate, so one read serves a batch of any size. It fades in 6 s, which is how a dead mover or a cut makes the ETA null |

A fraction is stored as its row's stamp, so the catalog's own merge keeps it from going back. It rises by the share of the remaining work that each second took off. So it goes on rising when a new mover has to copy a prefix again from its start. The place within a prefix is not stored, because it is a key, and an erasure must leave none behind.

The weight of a verified byte is measured against a loaded one. A batch times its bytes and its moves apart, and goes by the slower.

## Figures

`by-hand/progress-keeps-step`, on three shared cores, before and after verifying went by the log. The promise is 0.2, and a factor of 1.5 from a quarter of the way on.

| what | took | the fraction was off by | the ETA, as a share of the truth |
| --- | --- | --- | --- |
| one prefix of 30 MB at 1.5 MB/s | 21.6 s, 21.6 s | 0.04, 0.08 | 0.96 to 1.34, 0.73 to 1.25 |
| 40 tables of 1.5 MB at 3 MB/s | 25.9 s, 26.3 s | 0.13, 0.12 | 0.88 to 1.41, 0.76 to 1.39 |
| 300 MB within 5% of the nodes | 23.6 s, 26.4 s | 0.18, 0.11 | 0.95 to **2.97**, 1.25 to **2.25** |

**The last row misses the promise,** so the case is expected to fail. The likely cause, not measured: a chunk counts only once it has ended, and pieces of 16 MB in many lanes keep a large part of so small a table in flight. To count those in part is the next step.

In the simulator, `ProgressTest` holds the promise under a rate, without one, through the death of every mover, and in the queue. It leaves out the last 10 s, and a queued move's ETA once that has begun, which was from 0.51 to 1.51 of the truth with one move at a time in each mover.

## What went wrong

- The first verified chunk follows the wait for other sites' loads. Counting that wait doubled the ETA at half way.
- Timing chunks by the second's tick, and not by their ends, put the ETA 1.51 off.
- A batch's last seconds are slower than its rate says: a mover that has finished keeps its part of the rate for three more seconds. The ETA was 5.8 s with 9 s left. That still binds.
- A mover's first move without a greatest rate has to guess the weight of its verification.
- With slices so small that a table of 6 MB was shared between two movers, the simulator put the fraction 0.21 ahead and the ETA at 0.43 of the truth. The cause was not found. In production a table is shared from about 2 GB on.
