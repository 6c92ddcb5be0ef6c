# Servers steer the budget, by rests

**The problem.** A budget that went by CPU alone doubled clients' p99 on one machine, and left the rig's cores 60% idle at a ratio of 1.1. No one formula suits both, and comparing with earlier quiet times chases the hosts' noise.

**The idea.** All background work rests for a moment in each round, by the wall clock. Times beside work are compared with those at rest, a fraction of a second apart, so noise falls on both sides.

**The question for separate machines.** Does a node of four cores, on a noisy host, find a budget that keeps the limit, or does the noise drive it to its floor? One site of the rig is the least that can say. It had 15 machines, two of them for servers, and 4,000 requests a second. Builds followed each other on the same machines, and took in other changes to the copy. Each line but the last is one batch, on new JVMs.

| who steers | MB/s | p99 over held until the promotion, reads / writes | then |
| --- | --- | --- | --- |
| **Each node,** by its loop's delay and its writes, tolerating 1% more slow ones (ef42a6e9, "Steer a node's budget by what clients feel") | 34 | 0.98 / 1.00 | 0.98 / 1.01 |
| Nobody: 2.5 cores, of which nodes used 0.5 to 1.1 | 140 | 1.09 / 1.10 | 0.84 / 0.89 |
| **Servers,** tolerating 1.2 times their own 98th percentile | 77 | 0.85 / 1.07 | 1.09 / 1.11 |
| The same at 1.4, with six more threads to store pieces: six batches | **155** (121 to 179) | 0.85 / 0.87 | **1.36 / 1.31** |

The last line's intervals are 0.64 to 2.46 and 0.88 to 2.19, so it neither shows the limit kept nor broken. Its median second gave 1.23 / 1.35 until the promotion, and 0.91 / 0.89 afterwards. No request failed during these batches.

**Nodes cannot steer by themselves.** The wrong guess was that a node's own delays say what clients feel. A request does not wait for its slowest replica, so single nodes fell to their floor of 0.2 cores while clients felt nothing. Every table has shards on every node, so one such node set the pace of all.
Servers time what clients wait for, and nodes follow the mean of their advice. That also removed a probe that woke each loop 500 times a second.

**On one machine** of 32 cores, at 3,000 requests a second, with fixed budgets in turns of 3 or 4 s and 7 to 12 s of each:

| cores a node | MB/s that a node stored | reads / writes over held |
| --- | --- | --- |
| 0.5 | 29 | 0.99 / 1.01 |
| 1 | 48 to 55 | 1.0 to 1.1 / 1.03 to 1.26 |
| 2 | 62 to 80 | 0.92 to 1.17 / 1.07 to 1.25 |
| 2.5, while files still passed the loop and were verified by digests | 99 | 2.0 / 1.9 |

But `lab bench move --sites 1 --megabytes 3000 --tables 8 --rate 3000`, tolerating 1.4 and beginning at about 2.5 cores, gave **153 MB/s at 3.67 / 4.03** (1.43 to 4.96), in one run. Its host was short of CPU, and its quiet times had 2.5 times the p99 of its held slots. Still, the whole interval is over the limit, and the cause was not found. It was stopped during its last check of the rows.
At 60% of capacity two batches gave 99 and 71 MB/s, and the run was stopped before it had ratios.

**Chosen:** 1.25, and a node that shares its machine begins at about 1.2 cores of 8. Both lie between settings that were measured, and **neither was run itself.**

## What still binds

- Steering takes tens of seconds, since a round has only some tens of writes at rest. So a first short batch goes at the formula's pace.
- What never rests is not seen: moves' steps, flushes and the compilers. Batches of small moves stay at about twice the p99.
- Reads ask all three replicas during moves, in rests too. Rests may therefore be quicker than held slots, which would make the steering too careful. That was not measured.
- On the rig, at 2.5 cores, the last seventh of the bytes took a third of the time.
- Rests take 14% of the time where the budget does not bind. They need clocks within a few hundredths of a second.
