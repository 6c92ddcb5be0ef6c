# 2260. Routine work in step

## The problem

An idle node with the catalog took 0.032 of a core, and should take under 0.02. A trace showed 37 calls a second: 11.4 pulls, about 15 reads, 4.9 writes, and 2.4 calls of barriers.
Each cost its loop about 0.7 ms, where a request on a busy node costs a tenth of that. The profile was flat, with 5% in the interpreter and a fifth in the kernel. We take it for cold caches, but had no counters to show that.

## What was built

| change | why |
| --- | --- |
| Streams, the wire's timers, movers and the catalog's nodes tick by the wall clock, and a task of up to 10 s comes to run at the multiples of its period (`Ticks`) | Calls then arrive together. Servers and other nodes still call the catalog at random phases, as a large site has hundreds |
| A connection looks for overdue calls at a tick | Each had woken the loop every 5 s. A timeout that is due still fires on time |
| The catalog's reads of one turn always share a call | Writes still leave at once, as the simulator needs |
| A replica keeps the small pages that it has read, until a row of that hash changes or ends (`KeptPages`) | The reading threads went from 3.1 ms a second to 1.3, with the next two rows |
| A beacon is posted every 5 s, and not 2. A routine round first waits 250 ms, for the beacons of its own tick | `replicationAgeMillis` then went from 1.4 to 10.4 s in a cycle. Where clocks are out of step its peak is 3 s higher than before, by arithmetic |
| A site with no news leaves out every second report | Each is a write at twelve replicas. A site still counts as silent after 15 s |

No period that detects a fault was changed.

## Figures

All are of `cluster up`, with its 40 processes on two cores of a machine whose load was 50 to 270. Each is one window of 10 to 40 s, and the mean of the twelve nodes that hold the catalog.

| with `--frugal`, in the first two minutes | cores | wake-ups of the loop a second |
| --- | --- | --- |
| 53ef2a98, with the trace, which took 4% | 0.037, 0.036 | 88 |
| in step, with reads and writes shared, and the trace | 0.031, 0.031 | 56 |
| with kept pages, and fewer beacons and reports | 0.026 | 47 |

| with `--frugal=false`; cores without the compilers, and with them | 53ef2a98 | 8f90eda9 |
| --- | --- | --- |
| after 85 s | 0.032; 0.041 | 0.028; 0.039 |
| after 205 s | 0.032; 0.041 | 0.018; 0.025 |
| after 12 minutes, in a second run, twice | not run | 0.015; 0.021 and 0.015; 0.020 |

In the last row single nodes took 0.016 to 0.027 with their compilers, and 173 to 198 MB. Those without the catalog took 0.005, and 0.007 with their compilers.
So the routine work meets the target once it is compiled. With the compilers it is **not yet under it** after 12 minutes: at these rates, methods go on reaching the full compiler's threshold for a long time.
There was time for one turn of the old commit, and two of the new.

A killed node was ready after 5.3 and 4.0 s, and after 6.0 on the old commit. That says only that it got no slower: a quiet machine showed 1.05 to 1.36 s in [1720](1720-what-an-idle-node-costs.md).

## Wrong guesses, and what was not built

- We expected the common tick to halve the cost. It gave a seventh, and no more on twelve busy cores than on two.
- A thread for each task of the disks' upkeep halved its wake-ups, and saved hardly any CPU.
- **One sign of life for each connection** would spare at most four empty pulls a second, perhaps a tenth. But an empty batch also carries terms, fills and the round trip, and the simulator has no connections, so the rules that replace it could not have been simulated.
- **Movers that beat every 2 s** would spare about 7%, by arithmetic, but would leave one second of slack before a mover counts as gone.
