# 2021. Idle nodes, a feed's consumer, and what plain requests cost

## An idle node

A node with the catalog got about 1,100 calls in 30 s. A third were streams' signs of life, and a quarter came from the rounds of agreement, one for each placement and site.
Those rounds now keep in step, and share their tidying and the write of their echoes. The catalog's vectors wait up to 500 ms for a sync that is made anyway. An idle budget no longer reads `/proc`.

These are of `cluster up --frugal=false`, 85 s after its start, in three turns each.

| cores | 321ddb68 | now |
| --- | --- | --- |
| a node with the catalog | 0.032 to 0.035, and 0.051 to 0.059 on a busy host | 0.030 to 0.034 |
| its compilers | 0.031 to 0.067 | 0.021 to 0.047 |
| a node without | 0.010 to 0.011, and 0.014 to 0.017 | 0.008 to 0.010 |

That is a twentieth, and the target of 0.02 is **missed**. The loop woke 80 times a second in place of 100. Only longer periods would do, and those are what detects faults.

| not taken | why |
| --- | --- |
| Always sharing the catalog's calls of one turn | The simulator's half-landed writes need a call to leave at once |
| Compiling sooner, or only with the quick compiler | No change beside the others: 0.035 to 0.039. Cold caches cost, and not slow code |
| Huge pages | About 4% less, for 20 MB more |

## A feed's consumer

A page comes only once the last is acknowledged, so the nodes, the server and the consumer work in turns.
The client now cuts a document out of the answer, where it spelt it anew. The command then took 8.3 to 11.2 s of CPU for 300,000 changes, against 10.8 to 11.8, and no less time.
One loop of the Java client took 19,206 a second, on four cores with its cluster, and still **misses** 20,000.

Each of those documents has a `\u` and a `\/` escape, and such documents were still parsed twice. They no longer are.
In turns on five busy cores, 200,000 changes came at 16,743 and 17,903 a second before, and at 17,531 and 24,176 after. A first run of the new client took 22,894. That is too unsteady to call the target met.

`feed read` now reads a backlog in eight segments at once. In turns, 300,000 changes took 10.6, 10.7 and 10.0 s, against 15.1, 15.4 and 14.6, with the same lines.

## Plain requests after the newer calls

One site served 10,000 requests a second, in two clusters side by side. 1f396deb is the last commit without the newer calls. A busy host makes requests cheaper, as more of them share a wake-up, so the runs are in the order of that.

| µs a request, servers and nodes | 1f396deb | now |
| --- | --- | --- |
| the quietest run | 403, 414 | 391, 382 |
| the second | 391, 385 | 402, 397 |
| the busiest | 347, 350 | 350, 355 |

The medians are 388 and 387. The runs differ by more than 3%, and the work of 1820 lies between the two commits, so this shows no loss overall, and not what the calls cost alone.

## More data than cache

672,000 documents lay behind a cache of 64 MiB, and were read evenly at 5,000 requests a second. A request took 757, 724 and 645 µs, of which the reading threads had 150 to 210.
The system's own cache still held the files, so the disk's reads are not in this. Hours of compaction were not measured.
