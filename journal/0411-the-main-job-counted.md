# The main job, counted

**The number is 68 MB/s, against a target of 100: missed.** It is 6.6 times a6d72fd's on the same machines, and it broke none of the count's limits.
All figures are in rig.json (`docs/results/rig.json` at 8daf97dd), and the plot (`docs/results/rig.svg` at 8daf97dd) shows the run. The same 56 machines were kept for two hours, and four builders joined them for the second.

## The run

Commit 4c85665, with builders, at the default share. It is the only full run. Its data had been loaded by an earlier commit and had been through 15 batches, the last two as an uncounted warm-up with the budget at 80%.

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

**4c85665 did not repeat that at first.** With steps of 20 s, one window at 36,000 had a p99 of 745 ms, and at 46,000 two sites' loads overflowed their pools, failing 71,688 requests. The same loads then held 37,000 for two minutes.
A second try, with two load processes in each site, gave **46,000** with a p99 of 32 ms over 30 s, no failed request and no violation: twice a6d72fd's, against a target of 1.7. No higher rate was tried.
Single windows at 41,000 and 46,000 had 57 to 108 ms, and the step's first, which is left out as always, was the worst. A few tables were on `cold` by then, and a6d72fd had only one load process a site, which never jammed.

## Without clients

4c85665 made 192, 336 and 239 MB/s (back, out, back), or **242 together, against a target of 400: missed**. A row cost 221, 176 and 202 µs on all machines, or 200 together, which is just the target; under traffic it was 344.
The first began just after the traffic had ended, and nodes were still holding back for it. a6d72fd's 167 MB/s and 345 µs are from other machines. 48b32c5 had made 118 and 144 here, because nodes took the copy's own side effects for requests ([0400](0400-one-budget-on-each-node.md)).

## Faults and overload

4c85665, each once, in one run of traffic. The figures are the p99 of each 10 s, reads / writes, all sites pooled: that dilutes one site's trouble. No request failed in any of these, and the checker found no violation.

| | before and after | during | target |
| --- | --- | --- | --- |
| 32,000 a second, a `hot` node paused for 20 s | 15 / 23, 10 / 17 | 14 / 23, 10 / 18 | 3 times |
| the same, one killed and started 20 s later | 9 / 15, 11 / 18 | 28 / 33, 15 / 23, 12 / 20 | 3 times: reads' first 10 s were at 3.1 times the 10 s before |
| 37,000 a second, the batch in turns | 19 / 29 while held | 19 / 31 while running | 2 times |
| the same with a `hot` node killed after 74 s, and left dead | 16 / 26 before | 33 / 44, 35 / 57, 15 / 27, 15 / 27 | 2 times: **2.3 / 2.2 in the worst 10 s** |

**At that rate the batch hardly moved:** 5 MB/s, with the nodes' share at 5 to 8%, and 8 of 200 tables promoted when it was cancelled after 120 s. So it says that clients are spared, and not that a batch ends with a node dead.
The cancelling itself was worse than any fault: p99 was about 90 / 165 ms from then until the traffic ended 15 s later. We did not find why.

## Not run here

The 5,000 small moves, the split of 10 GB and the cut of 10 minutes were run only on smaller clusters. The first missed its p99 ([0461](0461-five-thousand-small-moves.md)), the second its time ([0442](0442-keeping-the-nodes-busy.md)),
and the third met its time ([0470](0470-pushing-changed-keys.md)). The final commit was not counted without builders.
