# The main job, counted

**The number is 68 MB/s, against a target of 100: missed.** It is 6.6 times a6d72fd's on the same machines, and it broke none of the count's limits.
All figures are in [rig.json](../docs/results/rig.json), and [the plot](../docs/results/rig.svg) shows the run. The same 56 machines were kept for two hours, and four builders joined them for the second.

## The run

Commit 4c85665, with builders, at the default share. It is the only full run. Its data had been loaded by an earlier commit and had been through 13 batches, the last two as an uncounted warm-up with the budget at 80%.

| | in turns: back | out | back | out | unbroken: back | out |
| --- | --- | --- | --- | --- | --- | --- |
| MB/s | 65 | 67 | 66 | 78 | 62 | 75 |
| seconds of disk work | 10 | 18 | 11 | 9 | 40 | 39 |
| µs a row, all machines | 382 | 359 | 331 | 324 | 342 | 324 |

| | ratio, over 22 rounds | running and held, in ms | the four sites' own | limit |
| --- | --- | --- | --- | --- |
| reads' p99 | 1.06 (0.89 to 1.37) | 22.7 and 21.5 | 0.94, 1.03, 1.22, 1.06 | 1.25 |
| writes' p99 | 1.08 (0.96 to 1.34) | 32.0 and 29.7 | 0.97, 1.20, 1.24, 1.06 | 1.25 |
| moving tables' p99 | 1.19 (0.97 to 1.49) | 26.1 and 21.8 | 0.84, 1.46, **1.52**, 1.35 | 1.5 |
| storage CPU while held | 0.93 | | | 1.1 |

None of 18.1 million requests failed, and the checker found no violation.

**The pass is less clear than 1.06 looks.** The intervals reach past the limit. During the first two batches a host was stealing a core from us-east's load machine, which raises p99 in held and running slots alike ([0410](0410-the-count-as-commands.md)).
p99 while held was above that of the quiet minutes, which was 14 to 17 ms for reads and 19 to 26 for writes. Over those, the running slots would be at about 1.5 and 1.4, though that is a comparison of before and after.
The two unbroken batches had 18.5 / 29.9 and 16.6 / 27.4 ms. We take the true cost to be about 1.2.

## How it got there

Single batches in turns, under the same traffic, so each ratio is good only to about 0.3.

| commit | share | MB/s | p99 ratio | |
| --- | --- | --- | --- | --- |
| a6d72fd | its throttle | 10.2 | | unbroken, and cancelled after 5 minutes |
| 48b32c5 | 25% | 80 | 1.86 / 2.11 | a quiet `hot` node used 1.3 cores |
| 48b32c5 | lifted | 110 | 6.6 / 11.5 | |
| 52c7fee | default, 11 to 24% | 81 | 1.83 / 2.55 | the JVMs' first batch |
| 52c7fee | 8% | 33 | 1.04 / 1.05 | flattered: up to 1.33 by site |
| 88fae09 | default | 80, 78 | 1.21 / 1.33, 0.94 / 0.91 | 0.7 cores. The median site had about 1.2 / 1.3 |
| 88fae09 | 40% | 176, 210 | | unbroken. p99 was up to 70 / 125 ms, against 8 / 13 between them |
| ae8dd37, with builders | default | 70 | 1.32 / 1.32 | on noisier hosts |

After the last line the default share was cut by a quarter, so that the limit would hold. **Builders showed no gain that these runs can tell from the noise.** With them a `hot` node used 0.23 more cores in a batch
at 70 MB/s, and without them 0.34 at 80. The case for them is [0441](0441-where-files-are-built.md)'s, on one site. With the budget at 80% they capped a batch at 90 MB/s, so reaching 100 takes two a site, or none.

**What holds the number back.** The nodes can copy 200 MB/s under this traffic, so it is the p99 limit. Cheaper requests lowered the p99 that the limit is a ratio of, and gave less room than we had expected.
The machine of the servers and movers is now the busiest, at 1.5 cores when quiet and 1.8 in a batch, against a `hot` node's 0.7 and 0.9, and no budget covers it. Whether movers on machines of their own would ease the ratio was not tried.

## Requests

| at 12,000 a second, all tables on `hot` | a6d72fd, 40 s | 4c85665, three minutes |
| --- | --- | --- |
| storage machines' cores | 47.8 | 19.3, 18.5, 19.1: **0.40**, against a target of 0.6 |
| the servers' machines' | 5.0 | about 5.9 |
| p50 in ms, reads / writes | 5.8 / 10.6 | 3.1 to 3.5 / 6.5 to 7.3 |
| p99 | 20 / 31 | 14 to 15 / 19 to 24 |

The commits ran one after the other, not alternately. That is sound for CPU, and weak for p99. With half of the tables on `cold`, the storage machines used 22 to 24 cores.

Capacity, in steps of 30 s, was 23,000 a second for a6d72fd (p99 47 ms, and 57 at 26,000), and **46,000** for 88fae09 (34 ms). At 52,000 the load's own connection pools overflowed,
with `hot` nodes at 1.5 of their 4 cores, so the limit is in the load or the servers. We did not find out which.
