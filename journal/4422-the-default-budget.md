# The default budget

**The problem.** With default settings, clients' p99 was 1.4 to 4 times that in held slots on one machine, and about 3 times on machines of one core. On 500 of those, the steering of [4221](4221-servers-steer-the-budget-by-rests.md) *raised* budgets threefold while the median went from 10 to 50 ms.

**What a core of work costs,** after [4421](4421-the-idle-class-does-not-give-way-at-once.md). One site on 32 cores, 3,000 requests a second, warm. Fixed budgets and holds took turns of 1.3 s, and six runs are pooled.

| cores that a node spent | 0.4 | 0.6 to 0.7 | 1.2 | 1.5 |
| --- | --- | --- | --- | --- |
| reads / writes over held | 1.13 / 1.17 | 1.37 to 1.41 / 1.36 | 1.48 / 1.51 | 1.58 / 1.64 |

So the limit lies at about half a core, and the formula began at over one.

| change | why |
| --- | --- |
| A node that shares its machine begins at about 0.5 cores of 8 | The table above. It had also taken its own work off the whole machine's load at four times its weight |
| The steering tolerates 1.15 times, for 1.25 | It settles at what it tolerates, and so missed the limit half of the time |
| **A median of reads over 1.3 times the calm one lowers the budget within seconds** (`MedianPart`) | On a full machine, queues outlast a rest of 140 ms, so rests look as bad as work |
| Reads that outlast a rest raise no budget | The same |
| A node with a machine of its own keeps a fifth of its idle cores, up to 0.6 | On the rig, one of four sites was steered down to 5 to 8% in each batch, and set its time: 63 MB/s, against 153 at a fixed 50%, which broke the limits. Not run there since |
| Nodes that share a machine have no read ask a third replica | Below |

A fixed share in place of the steering was not taken. The limit lay at 5% of the machine on 32 cores, 13% on six, and between 25 and 50% on the rig.

**Does asking three replicas earn its cost?** Reads / writes over held, in turns. The slots without it mostly stored more bytes too.

| | with | without |
| --- | --- | --- |
| One site, 32 cores, default budget | 1.27 / 1.29 | **1.16 / 1.11** |
| The same during the disk work | 1.02 / 1.06 | 1.07 / 1.09 |
| At a fixed core; at two | 1.37 / 1.37; 1.48 / 1.51 | 1.41 / 1.36; 1.58 / 1.64 |
| Four sites, 32 cores, 2,000 requests a second | 1.27 / 2.07 | **1.35 / 1.50** |
| One site on six cores | 1.47 / 1.29 | 1.25 / 1.14 |
| A node and a server on each of three cores | **1.18 / 1.24** | 1.50 / 1.93 |

The evidence is mixed, and the last line is one run. It is now done only where each node has its own cores. The default lines pool three runs, whose own ratios without it were 0.94 to 1.46 in one site, and 1.30 to 1.83 in four.

## Where it stands

| default settings | MB/s | reads / writes / moving tables | disk work, s |
| --- | --- | --- | --- |
| One site, 32 cores, second batch, the slots without a third read | 45 to 73 | 1.16 / 1.11 / 1.23 | 26 to 37 |
| Its first batch, after 18 s of traffic, with a third read | 47 to 57 | **1.49 / 1.46 / 1.59** (it was 4.7, after 12 s) | |
| Four sites there, likewise | 14 to 20 | **1.35 / 1.50 / 1.55** | 18 to 20 |
| Their first batch | 21 to 24 | **1.89 / 6.97 / 7.61** | |
| The cell of one-core machines, 1,500 requests a second, one site's clients: a first batch of 100 moves | 7.6 | **2.88 / 2.91 / 1.93** | not waited for |
| Its second batch | 4.9 | **4.08 / 3.94 / 5.09** | not waited for |
| `lab bench move --uneven 200`, four cores that other programs filled at the greatest niceness | 5.2 | **2.58 / 2.67 / 8.97** | 19 to 66 |
| `lab bench split --megabytes 400 --beside 600`, six cores | 13 | 1.19 / 1.09 / 1.26, from too few requests | |

The first four lines are from the throwaway build of 4421, under frequent holds. The uneven benchmark needed no change, only patience: it ended after 15 minutes, with no violation. Filling its patched table takes a round for each row, over a minute for 40,000.

## What still binds

- **The speed is a fifth of the target.** Clients' p99 grows by about 0.4 for each core that a node spends, and a core moves about 100 MB/s. Only a cheaper row raises that.
- **Four sites on one disk miss the limit at their floor** of 0.25 cores a node. Their slow writes meet ingests two to four times as often as chance would have it. A lower floor was not tried.
- **Real machines of one core are no better than before,** when other such machines gave 2.8 / 3.3 at 7.7 MB/s. Three pinned cores had given 1.18 / 1.24, so they were a poor model: they have a free network, one site, and four moves where the cell has 100. The cause was not traced. Work is near its floor there, so suspect what no budget covers: steps, the network, and compactions that are far behind.
- **A first batch** meets cold code ([4421](4421-the-idle-class-does-not-give-way-at-once.md)).
- **The urgent split took 1.52 times as long beside a batch,** 39.7 s against 26.1, where the target is 1.25. That is one run, and the cause was not looked for.
- The formula still counts the loops' and the network's work for moves as requests. On the rig that halves it.
