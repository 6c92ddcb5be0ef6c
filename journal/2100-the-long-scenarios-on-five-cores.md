# 2100. The long scenarios on five cores

Every long form was to run again, and both soaks at their full size. **Only 14 scenarios got to a pass, and no soak did.** No run that was checked had a wrong answer. Limits, timings, workloads and the seed are unchanged.
The scenarios of machines and new sites are not counted here.

## A wrong guess: that scenarios mostly wait

Their operators order a move as soon as the last has ended. One cluster of 28 processes took 4.75 cores and 20 GB by itself. Three ran on five cores at first, and their threads waited 15 s for a core for each second that they ran. From the second verdict on there was one lane, and for the last nine minutes three, on five to seven cores each.

## The runs

| scenario | commit | verdict |
| --- | --- | --- |
| `soak` | 321ddb68 | **failed** before any fault: no first move in 120 s. Its threads had run for 432 s, and waited 6,621 s for a core. Not run again |
| `soak-rings` | 321ddb68 | stopped after 83 moves in five minutes, **with no verdict** |
| `stale-servers`, `reads`, `rounds` | 321ddb68 | passed |
| `site-reboot` | 321ddb68 | passed. The sites served 19.0, 18.7 and 20.5 s after their return, of 30 |
| `cut` | 321ddb68 | passed. The sites agreed 17.6 s after a cut of 10 minutes, of 60 |
| `new-credentials` | e5d6ca44, with the first fix of [2101](2101-what-slowed-a-return.md) | stopped for time after one step of three, **with no verdict**. In that step 34 of 38,717 requests failed, where 38 may. With TLS the full compiler runs, and it took 41% of the cores in one sample |
| `rebalance` | the same | passed |
| `woken-mover`, `dead-destination`, `full-destination` | 7fc7851f | passed |
| `lag`, `rolling-restart` | 321ddb68, 7fc7851f | stopped as they began, to free memory and cores |
| `rolling-restart`, `clocks`, `flapping`, `paused-node`, `empty-disk` | bb2c54c5 | passed |
| `stranded`, `lag`, `old-disk` | bb2c54c5 | stopped for time, with no verdict |

The others last ran as [1641](1641-the-scenarios-runs.md) says.

## From the first release of format 3

`FormatsTest` can be rewritten with a flag, and opens no real folder. So `format-3-opens-whole` has a real build of 321ddb68 store something of every kind, and starts this code on it.
A folder kept in the repository would have spared the build's minute of CPU, but its retentions, reservations and feeds would run out.

`by-hand/rolling-restart-from-format-3` restarts 14 processes in turn, and moves two tables after each.

| to | order | requests | failed or wrong |
| --- | --- | --- | --- |
| 7fc7851f | movers, servers, nodes | 8,972 | 0 |
| 9658d40b, with the fixes of 2101 | nodes, movers, servers | 7,032 | 0 |

## What is left of Cassandra

A search outside `upgrade` found refusals that name the upgrade, the local cluster's knowledge of its old nodes, and three stale sentences, which are mended. `Salvage`, `inventory`, `vouch` and `witnessed` are old words for new things. Both topologies of 8daf97dd still render.
