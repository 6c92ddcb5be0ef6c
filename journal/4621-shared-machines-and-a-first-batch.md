# Shared machines, and a first batch

**The problem.** Four sites on one machine gave 1.4 to 1.5 times at their floor of 0.25 cores a node, below which the steering could not go. And any first batch gave 1.5 to 7 times ([4422](4422-the-default-budget.md)).

## The floor

One site on eight cores of a busy machine, 2,000 requests a second, warm. Budgets took turns of 3 s, for 13 to 24 s each. Other programs shared the disk, so writes' figures are mostly noise.

| p99 of reads / writes, ms | held | 0.25 cores | the same with a third read | 0.08 to 0.1 cores |
| --- | --- | --- | --- | --- |
| one run | 1.7 / 58 | 2.9 / 16 | 3.1 / 19 | **1.7** / 49 |
| another, beside a build | 10.9 / 22 | 15.5 / 30 | 8.4 / 16 | **8.3** / 21 |

**Chosen:** on a shared machine the floor follows the root of the advice, down to a third. Small moves still begin at two a second. The price is that a noisy host, which the median takes for the work's doing, can slow moves three times more than before.

**It is not shown for four sites.** The one run on 32 cores met a host that withheld a fifth of the cores, and had a held p99 of 58 ms. There 0.1 cores gave 61 and 294 ms, and the default of about 0.35 gave 15 to 96. Its first batch gave 19 times, and one site's 1.8.

## A first batch is still a miss

On the eight cores, first batches gave reads 1.1 to 3.9 times the held p99, and later ones 1.0 to 1.8. The slow requests gather in two spells of two to four seconds: when the copy begins, and when the first tables are mirrored.
In a batch a node loads about 800 classes, most of them lambdas, and throws away 170 of the full compiler's methods. A server throws away 70. They are those of the requests' own path, such as sockets, buffers and futures, which now meet other types and branches.

| one run each | a node's turns of over 2 ms, in all | methods thrown away | reads over held |
| --- | --- | --- | --- |
| as shipped, two runs | 300 to 390 ms; 620 to 700 with the compiler's log | 175 | 1.1 (held was noisy); 3.9 |
| an archive of classes from a like batch | 150 to 185 ms | not counted | 1.3 |
| all of the store's classes loaded at the start | 280 to 310 ms, with the log | 170 | 2.5 |
| the quick compiler alone | 150 to 195 ms | none | 2.4, and a median half as high again |

Only the archive may help. It took 19 s to make, from a list of classes that needs a cluster's run, so it was not shipped. Loading classes early links no lambda and spares no method.
Only a rehearsal of a real fill and a real mirror, before a process is ready, would give the compiler the right profile. That was not built. Until then, move a table of little importance first.

## The floor is back

The lower floor was removed in "Keep the budget's floor on a shared machine, as compaction fell minutes behind at a third of it". In the benchmarks of 32 cores, the steering sank to it and stayed there, on a calm host too. One site's batch of 3,000 MB fell from 43 MB/s to about 16 in all, and its compactions had not ended four minutes after the promotion. Four sites' batches gave 17, 20 and then 3.4 MB/s. Clients' p99 was still 1.45 times in the one run that ended, on a host that was short of CPU. So it cost up to five times the speed, and did not keep the limit.
