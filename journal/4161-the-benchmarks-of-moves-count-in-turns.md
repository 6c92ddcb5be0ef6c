# The benchmarks of moves count in turns

**The problem.** `lab bench move`, `split` and `size` compared p99 during one batch with p99 before and after it. Three runs of 1827d500 in one site, on a quiet machine, gave ratios of 2.0, 1.3 and 2.4 for reads, and 2.3, 1.0 and 2.0 for writes. The low ones only said that the quiet window had been slow. Nothing can be tuned against a limit of 1.25 with that.

| option | verdict |
| --- | --- |
| Longer quiet windows | Not built. On the rig, two quiet minutes against the next one gave 0.86 to 1.56 |
| A count of their own, in shorter slots | Not built. A site has a second to stop, so short slots blur, and there would be two counts to keep alike |
| **The rig's driver and count, in the benchmark's process** | Chosen. `LocalRun` feeds them the clients' latencies and each kind of process's CPU |

Three things differ from the rig, because a batch on one machine can be shorter than one round of 24 s.

- The held slot is the second and the first in turn. As the last, it fell after a batch's end.
- Batches repeat until both sides of the reads' and the writes' ratio have 10,000 requests. Moving tables get fewer, as they are on two storages for only seconds, and the text says how many.
- The ratio until the last promotion is always judged by itself. In a first run, 60% of the pooled requests came from the disk work after it.

**Old figures do not compare.** The tables now move as a batch with `retain=0s`, out and back, so a row's CPU includes its purge and reclaiming. To time an earlier commit, apply this change to it: it touches only `lab/`.

**A trial,** with 300 MB in one site on a crowded machine: eight batches in turns gave 10,404 held writes in 5 minutes, and intervals as wide as 0.82 to 1.47. So it needs a quiet machine and larger batches.

**Not built yet:** uneven rows, markers, patched documents, a huge prefix and a table that is written fast; and each loop's longest turns.
