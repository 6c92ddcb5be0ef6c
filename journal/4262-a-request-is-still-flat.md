# A request's profile is still flat

**The problem.** A request in four sites takes about 590 µs at 6,000 a second, and the target is 350. With nothing shared, the design needs about 160.

**Where it goes.** Four sites of three nodes at 3,000 requests a second, on five crowded cores, which doubles every figure: 55% is the nodes' loops, 20% their writing threads, and 19% the servers. A request sends 5.5 packets.

| share of | a node's loop | a server's loop |
| --- | --- | --- |
| the kernel | 12% | 23% |
| the codec | 17% | 12% |
| RocksDB's lookups | 11% | |
| taking and sending streams' batches, without their rows' syncs | 17% | |
| the largest single frame, which is the stub of interface calls | 7% | 6% |

The code runs cold, so what counts is how much of it a request touches.

| change | what it gains |
| --- | --- |
| Deep inlining in servers | In six pairs of clusters side by side, at 60% of each one's capacity, a server took 260, 183, 249, 129, 132 and 128 µs, in place of 298, 203, 270, 151, 142 and 142. Capacity was 8 to 26% higher. The higher rate flatters those µs |
| Deep inlining in nodes: not taken | 545, 417, 496, 254, 228 and 231 µs, against 569, 394, 495, 256, 241 and 240. That is too little for what it costs a move ([2320](2320-where-a-moves-steps-go.md)) |
| The codec reads fields in place of accessors, and values without a buffer of their own | Its bytes are the same. It was not timed by itself |
| A key keeps to one server, unless it is hot | No packet. A key is then cached by two replicas and not three, which only counts once the data is larger than memory. Not timed |

**What deep inlining costs.** A first failure throws away larger pieces of compiled code. With it everywhere, the reads' p99 after a kill was 15, 18, 47, 43, 93 and 31 ms, against 38, 20, 37, 8, 17 and 149. After the node's return it was 17, 49, 26, 32, 27 and 27, against 18, 7, 50, 27, 18 and 14. So the tail is probably somewhat worse, at a rate that was an eighth higher. Servers alone were not measured under failure or beside moves.

**Streams that gather longer were not built.** A study gained 6% at 6,000 requests a second, and 14% at 1,500, from batches four times as long. A barrier can tell the sender that it waits. A feed and a read with `atLeast` cannot, and neither can a write that has yet to leave a site which is about to be lost. All three would wait 300 ms longer in exactly the groups that are busy.

Three clusters at one rate were to give the codec's and the inlining's gains by themselves. The machine was so overloaded that the same build took from 211 to 361 µs, so those runs show nothing. **The figure for four sites was not measured again, and by these shares it is still far above 350.**

## The slow writes after idling

[4162](4162-what-the-fixes-of-0-7-0-cost.md) saw the writes' p99 at 23 to 71 ms in the first window after the idle one, where 1827d500 had 9.6. Reads were not affected, which points at the disk. No request waits for a foretelling, and idling changes nothing about it.
A likelier cause, **from reading the code and not from a run**, is `CalmFlush`. It looks every 10 s, and flushes if the last 10 s brought few writes. The idle window lasts 12 s, so it flushes either not at all, or just as the next window begins, and then on all twelve nodes and their one disk at once. Which of the two happens depends on the time from the nodes' start to that window, which is nearly the same in each run of one commit. To test that, run both commits with `--quiet 25`: neither should then show it.

`lab load --reserve` now writes as the Java client does, which the study priced at 110 µs and two packets for each put.
