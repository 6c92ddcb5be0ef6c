# The rig and the cell after the second changes to moves

**The questions, which one machine cannot answer.** [4361](4361-where-the-time-goes-after-the-first-changes.md) left the rig's pieces waiting for something unknown, and [4560](4560-five-hundred-machines-again.md) saw the steering go the wrong way on machines of one core. What does a piece wait for on the rig's hosts, and what is the number now? Does the default pace keep the limit on the cell? Both depend on hosts that steal cores, and on packets that cost.

The trials of budgets on these machines are in [4401](4401-what-a-piece-waits-for.md), and the cell is in [4422](4422-the-default-budget.md): it is no better, at 2.9 to 4.1 times. This is the whole count that followed on the rig, with a new cluster, default settings and the code of 2aaceddf. Two batches warmed it up, at 75 and 80 MB/s. **The machines were others than in 4361, and calmer,** and the old build was not run on them.

| | out, in turns | out, unbroken | back, unbroken |
| --- | --- | --- | --- |
| **Until the last promotion** | **90 s** (66 MB/s) | **94 s** (63) | **84 s** (71) |
| **The hardware's limit,** as in [4360](4360-where-the-time-of-a-batch-goes.md) | 9 s | 9 s | 15 s |
| Disk work after that | 55 s | 60 s | 51 s |
| *Seconds until half, 90% and the last:* | | | |
| machines have their files | 78, 81, 82 | 75, 86, 88 | 70, 73, 74 |
| moves are filled and verified, in each site | 60, 80, 88 | 60, 78, 91 | 52, 72, 82 |
| are promoted | 68, 85, 90 | 69, 88, 94 | 62, 79, 84 |
| are purged | 69, 86, 90 | 71, 90, 95 | 64, 81, 84 |
| machines have compacted | 103, 133, 136 | 104, 149, 150 | 95, 99, 103 |
| *The cores* serve clients | 16% | 16% | 16% |
| compute for moves; send for them | 14%; 6% | 12%; 6% | 17%; 8% |
| wait for their host | 7% | 4% | 7% |
| **are idle** | **59%** | **63%** | **51%** |
| The disk is busy; and without moves | 17%; 8% | 15%; 9% | 22%; 9% |
| *A node's* **work waits for its budget** | **53%** | **44%** | **68%** |
| it works below its budget; it has none | 39%; 8% | 40%; 17% | 26%; 6% |
| The last machines | `hot`, at a budget of 14% | `cold`, waiting for such ones | `hot`, at 14 to 20% |

The other three batches ran at 77, 59 and 71 MB/s. A row cost 440 to 580 µs on all machines of the four sites. None of 22.1 million requests failed, and none broke a promise.

| p99 | over that in holds | its interval | by site |
| --- | --- | --- | --- |
| Reads | 1.13, which is 46 over 41 ms | 0.72 to 1.62 | **1.48,** 1.09, **1.31, 1.26** |
| Writes | 1.23, which is 68 over 55 ms | 0.75 to 1.82 | **1.51,** 1.14, **1.40,** 1.19 |
| Moving tables | 1.35 | 0.87 to 1.88 | **2.35,** 0.88, 1.46, 0.75 |

**The number is 67 MB/s, where the target is 250.** The report finds no limit broken, for the first time on four sites. But that is narrow. Three sites break a limit by themselves, and the intervals reach far above the limits. The nodes' CPU while held was 1.10 times the quiet one, where 1.1 is allowed. And the p99 while held was 1.5 times that of the quiet minutes, which may be the hosts' noise, and may be a cost that hides there.

## What stands in the way

A batch takes 6 to 10 times the hardware's limit, where it took 8 to 22. Machines now finish together, and the cores are still idle for over half of the time.

1. **The budget binds, and clients' p99 binds the budget.** The `hot` nodes sat at their floor of 14% for most of each batch. A fixed 25% gave 88 to 120 MB/s and broke the limits, and 50% gave 160. So more speed must come from doing less harm for each byte, and not from a larger share.
2. **What does the harm is not known.** The candidates are the kernel's sending, which takes 6 to 8% of the cores and gives way to nobody, the loops' 60 to 70 µs a row, and the ingests. The next step is to switch each off in turns on one site.
3. **The nodes count that sending as clients' requests,** which halves the budget that steering starts from.
4. **Small tables wait behind large ones.** The median move is filled after 60 s, though most are small.
