# Small moves begin in cohorts

**The problem.** Beside busy clients three nodes move 2.5 to 6 small tables a second ([4441](4441-small-moves-follow-the-budget.md)). At that rate hardly any two moves are at the same step, so few share a call. The targets are 1.25 times the p99, and then 42 moves a second, 8 ms and 20 calls. **None is shown to be met.**

A profile at 4 moves a second was flat. The nodes spent 63 ms of each second on their loops, 39 in their writers and 23 in the catalog's scans, and the movers 62 on their loops. The compilers took another 78. Most of that goes by the calls, and not by what is in them.

## The options

Counted in the simulator: 160 moves at 7 a second, with two movers, less the idle calls. Each is by itself.

| | calls a move |
| --- | --- |
| One by one, as before | 120 |
| The batch looks at each move only every third round | 121, with 9% fewer loads of facts |
| Filled moves wait 3 s for each other, and not 1 | 93 |
| Calls gather for 300 ms, and not for 100 | 77 |
| **Starts in cohorts, every 5 s** | **53** |
| The same, every 10 s | 39 |

The longer waits would keep each table on two storages for longer. Cohorts wait in the queue, where that costs nothing. Ten seconds were not taken, since servers steer the rate each second: that was argued only. A move with a priority above 0 waits for the rate, but for no cohort. `MoveCostTest` now holds this case too: 39 calls with one mover, against 93.

## On real processes

`lab bench small --moves 400 --batches 1 --rate 1500`, on four cores of a crowded machine, under a profiler, **one run each.** No request failed.

| | moves a second | calls a move | CPU a move, ms | p99 of reads / writes |
| --- | --- | --- | --- | --- |
| Before | 4.2 | 190 | 145 | 0.78 / 0.75 |
| In cohorts | 4.1 | 136 | 95 | 1.07 / 0.87 |

The ratios say nothing: their intervals are 0.2 to 7 and more, and 0.5 to 2.1. The CPU is weak evidence too, as builds ran on the same cores during the first run. Four runs on the quiet machine gave no figure, because I had allowed each only 160 s. **So what cohorts do to clients' p99 is not measured.**

## What binds

- A move still loads its facts 30 times at this rate, and writes about 45 rows. Fewer need a fact for a whole cohort, which is a new format.
- Whether small moves should set off the third read was not tried. Nodes that share a machine, as in this benchmark, never set it off ([4422](4422-the-default-budget.md)).
