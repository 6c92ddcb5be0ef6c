# What binds a request

**The problem.** A request in four sites should take 350 µs at 6,000 a second, and an imported document 100. Neither had fallen in this release ([4460](4460-streams-that-space-their-batches.md)). **Both are still missed.**

Unless it says otherwise, a generator in C sent five gets to a put, zipfian, over 16,000 documents of 1 KB. It checked only status and length. CPU leaves out the compilers.

## What was tried

Clusters that take turns on a busy machine differ by more than these changes gain. So four clusters of one site ran at the same time on the same four cores, each at 1,000 requests a second, for six turns of 8 s. Their nodes had heaps of 512 MiB. Each line has the line above it too.

| µs a request, from the best turn to the worst | all processes | the nodes' loops |
| --- | --- | --- |
| f28e0940 | 639, 645, 677, 707, 717, 745 | 322 to 387 |
| the codec switches on a kind; one check of a reservation's signature in place of two; loops for four streams and a pattern | 638, 651, 657, 703, 715, 741 | 328 to 383 |
| huge pages for the nodes' heaps and compiled code | 573, 586, 588, 625, 666, 674 | 274 to 333 |
| no recycling of Netty's objects, and no AVX-512: not taken | 569, 583, 599, 627, 646, 667 | 270 to 328 |

**Huge pages save a tenth, and the changes to the code nothing that shows.** The profile had promised 5% for those, which was the wrong guess: a small method's samples are mostly misses of the caches, which the next method then takes. They stay, as they add no mechanism. That load takes no reservations, and imports, which do, showed no gain either. The codec's bytes are the same.

Nodes with a heap of 4 GiB already had huge pages, so **a deployment of the default size gains nothing.** Now nodes have them from 512 MiB, as on small machines and in local clusters. An idle node then takes 196 to 200 MiB in place of 171, which is just over its target of 200 MB. Moves were not timed with this change alone, but the rig has always run with huge pages.

| not taken | what it gave |
| --- | --- |
| Huge pages also for the C heap; and for all private memory, with the classes' tables | About 2% and 4% more, in three turns each, by collapsing the pages from outside. The first needs a variable in every launcher, and the second a walk over the process's mappings |
| The serial collector with a young generation of 8 MiB | At 4,000 a second in turns: 388, 392, 384 and 405 µs, against 392, 375, 388 and 410 |
| Deep inlining in nodes, again | There: 389, 385, 381 and 393 |
| Reading only a lookup's missing keys on another thread | Not built. One block that is not cached sends all of a lookup's keys there, which is 8 µs of an import's 160. But they would no longer be of one moment. With all data in memory, under one request in a hundred went there |

## This release's figures

On a quiet machine of 32 cores, with several clusters at once, each on its own cores and all on one disk. **In the runs of the last column its host held back a sixth of the CPU that they asked for,** so they are upper bounds, and their p99 is partly the host's.

| what | target | 1827d500 | f28e0940 | with these changes |
| --- | --- | --- | --- | --- |
| Four sites at 6,000 a second on seven cores, µs; two windows in each of three alternating runs | 350 | 938, 895; 736, 751; 823, 759 | 770, 718; 673, 666; 668, 754 | 755, 790, 770 |
| `lab bench requests --rate 6000 --servers 1 --movers 1` on twenty cores: servers and nodes, less idle | | 1,004; 988; 964 | 930; 880; 796 | |
| On seven cores under `lab load`, with the compilers | 470 | | | 832, 795, 761 |
| Three cores at 3,000 a second each: gets' p99, ms | | | | 261, 18, 209 |
| Offered 5,000 each: served | 5,000 | | | 3,800, 4,200, 4,600 |
| An import's document in one site, the third to fifth time, in turns | 100 | 173, 170, 176 | | 169, 190, 188 |

One more run had 1827d500 and the last build side by side in four sites: 939, 860 and 868 µs, against 838, 784 and 773. Three cores then had a p99 of 139, 48 and 189 ms at 3,000 each, and served 4,000 to 4,400 of 5,000. The host held back 8% and 20% of the CPU in those.
So this release saves about a tenth over 1827d500, **but f28e0940 already did, and these runs do not show the huge pages' gain in four sites.** Nor did any reach the 590 µs of earlier entries, not even with 1827d500.

`lab bench outage --megabytes 40 --warm-up 30`, alone on 16 cores, three times. No request failed, and no promise was broken.

| requests a second | reads' p99 when calm, ms | killed | returns | paused | resumed |
| --- | --- | --- | --- | --- | --- |
| 17,800 | 77 | 15 | 12 | 8 | 50 |
| 12,100 | 6.7 | 25 | 6.4 | 5.2 | 8.1 |
| 15,000 | 24 | 7.7 | 7.6 | 12 | 5.7 |

Two calm windows were slower than most later ones, for a cause that was not found, so their ratios mean nothing. In the other run a kill cost 3.7 times, which misses the target of 2, and a return and a pause cost nothing.

## Against the roofline

With nothing shared, the design needs about 160 µs ([4262](4262-a-request-is-still-flat.md)). Of 670, the servers take 175, the nodes' loops 310, and their writing threads 150. The kernel's part of all that is 250, for six wake-ups, six packets and the syncs. **That alone is 70% of the target.**
The rest is flat: outside RocksDB, the sockets and the stub of interface calls, no method has 4%. It is slow because it runs on a core that has just woken. The same code takes 290 to 310 µs at 3,000 requests a second on each core, and 185 when the cores are full, which is near the roofline.
So 350 µs at this load needs fewer wake-ups: reads from one replica under a lease, or loops that wait for company. The first weakens a promise about paused nodes, and the second makes every client slower.

An import takes 160 µs on a warm cluster: the server 40, and each replica's loop 19, its writer 10, and its collector, flushes and lookups 13. The server signs and checks a reservation for each document, and nothing in it has over a ninth. Only building files, as a move does, would reach 100. Batches take the import's path, and scans were not profiled.
