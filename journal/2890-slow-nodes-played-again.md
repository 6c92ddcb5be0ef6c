# Slow nodes played again, and four items that were left

All were found by outside tests or reviews. The runs are one each, on four cores that other work kept busy.

**A starved disk** (K30, [2510](2510-a-starved-node-amid-moves.md)). `by-hand/a-starved-node-amid-moves` can now give its nodes a disk of 25 requests a second.

| starved of | failed beside one such node | beside two, in 40 s |
| --- | --- | --- |
| disk | 0 of 14,876 | 0 of 788 |
| disk and CPU | 0 of 8,250 | 114 of 120 |

No disk was called failed, and all 1,000 tables had moved 65 and 20 s after the feeding. Nothing showed that needs a fix. It is still no run on 500 machines.

**A slow node is replaced** (K25). That takes 15 minutes in which no look gets its answer within 2 s. Its groups have no replica to spare then, so replacing it is the only way in which load leaves it. It stays a member, and takes its share again once it is quick. `SlowNodesTest.aNodeThatStaysSlowIsRelievedOfItsReplicasAndFailsNoRequest` shows that. Until its first late answer nothing tells it from a paused node, so it shows as `down`.

**A return reads 37 MB** (K59, [2508](2508-what-a-start-read.md)). With a table of 2 MB in place of 300, the same case read 41 MB, and 44 with an empty disk. So that is what any start reads, and no part of the data.

**Clients are slow for 10 s after a cut** (K51, [2301](2301-a-backlog-gives-way.md)). Not played. That entry has medians of under 400 ms on one shared core, which breaks no promise.

**Amended rows are merged on a node's loop.** They still are. Two rows of 3.8 MB, about the largest, took 22 to 265 ms of CPU. A sync takes only one such change of each kind, so other calls get their turn between them.

**A lead.** On one commit `WideTest` failed, as 1 of 82 moves read its table 3.7 times. A mover had just started again, and ran that table's passes beside the one that had stood in for it. `SentChunks` shares only finished chunks. On a later commit the run passed, and nothing was changed for it.
