# The pace on machines of one core

**The question, which one machine cannot answer.** In the cell, clients' p99 was 2.9 to 4.1 times that in held slots, with work near its floor of 0.15 cores ([4422](4422-the-default-budget.md)). Who has the core while a slow request waits, and which default keeps the limit?

The whole cell ran at 1,500 requests a second. A throwaway build ("Throwaway: knobs and a trace for the pace") changed its settings every 6 s, and `perf` sampled the twelve `hot` machines.

| share of the core | held | running |
| --- | --- | --- |
| **idle** | **44%** | **20%** |
| workers, which the budget pays for | 0.4% | 8% |
| compaction and deleting | 0% | 3% |
| the node's loop and its disk's writer | 23% | 29% |
| the network's tunnel and the kernel's workers | 14% | 18% |
| compilers and the collector | 1% | 3% |

**No one thing has the core while a slow request waits.** Its shares are nearly those of any other moment. The machine is simply a queue whose idle time has halved, and over half of what moves add is outside the budget. I had expected a burst: steps, the network or a compaction.

| budget, in cores; 28 to 46 s of each in one batch | the core is busy | p99 of reads / writes, ms | over held |
| --- | --- | --- | --- |
| held | 53% | 69 / 100 | |
| 0.15, as it was | 76% | 133 / 238 | 1.9 / 2.4 |
| 0.15, with pieces in slices for 4 s | 76% | 137 / 207 | 2.0 / 2.1 |
| the same, in the idle class however it starves; it spent a quarter less | 73% | 100 / 177 | 1.5 / 1.8 |
| 0.08 | 70% | 105 / 166 | 1.5 / 1.7 |
| 0.08, without the third read | 68% | 99 / 135 | 1.4 / 1.3 |
| 0.08, never in the idle class | 71% | 96 / 167 | 1.4 / 1.7 |
| 0.04 | 67% | 86 / 153 | 1.3 / 1.5 |

The sites disagree about all but the budget's own effect. And a short slot inherits the mirrors and merges of the faster ones before it, so whole batches decided:

| one batch each | MB/s | reads / writes over held | the worst site |
| --- | --- | --- | --- |
| the settings above in turns, 100 moves back to `hot` | 2.8 | 1.73 / 1.98 | 2.15 / 2.15 |
| a fixed 0.05 on `hot` and 0.1 on `cold`, 70 moves out, warm | 1.3 | **1.06 / 1.13** | 1.21 / 1.36 |
| **the new default,** the same 70 moves back, three minutes after the nodes' restart | 0.8 | **1.86 / 1.99** | 2.02 / 2.21 |

**Chosen:** a node of one core gets 5% once requests take a third of it, and advice only lowers its budget. Moves there go at about 1 MB/s, where 0.15 cores gave 2.3 on these machines, and 5 to 8 on those of 4422. `--finish-within` and `--node-share` buy that back. Moving tables' own p99 was not counted.

## Two bursts that no budget saw

- **A piece stopped paying after 900 ms, and left the idle class after a second.** At 0.25 cores, 34 of 36 files took longer to build, so each ended in a burst. Pieces now stay in slices for 4 s, and each slice renews the turn. On the cell that gained nothing, as the table shows. On eight shared cores, 20 s in place of 900 ms gave writes 30 ms against 42, and reads 16 against 17, which is within the noise. It is kept since lower budgets would make most of a piece such a burst.
- **Measuring the shards of 100 tables took 7% of the core for a batch's first seconds,** as ordinary threads. Beside clients that now runs in the idle class. Its gain was not measured.

## What still binds

**The limit is kept in one of the two batches at that budget, so it counts as missed.** The last one did no better than the first, which was three times as fast, and only the turns show that the budget matters. It differs from the good one in three ways that were not told apart: its nodes were cold, all of its bytes went to the clients' machines, and one site's hosts were slow.
Its cores were 15 points busier than while held, of which the budget saw 5. That was so even when nothing was being copied, and only compaction and deleting went on. Compaction is charged at 10 ns a byte and never goes below 4 MiB/s, so look there first. No request failed in it, but no history was checked.

A busy single core often makes idle-class work starve for half a second, and the spell outside that class soon grows to ten minutes. So three quarters of the work ran as ordinary threads. A more patient rule may allow twice the budget, but it also guards the promise that moves end, and was left alone.
