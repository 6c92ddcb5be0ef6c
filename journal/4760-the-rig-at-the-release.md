# The rig at the release

**The question, which one machine cannot answer.** [4600](4600-what-harms-clients-on-the-rig.md) tuned ingests and the budget on one site, and its last floor was never run. What is the number on four sites, with default settings, and do the limits hold?

It ran once, on 3cf26db0, after two batches to warm up. The machines were others than in [4561](4561-the-rig-and-the-cell-after-the-second-changes.md), and the old build was not run on them. The one later change, to the floor on shared machines, does not touch these.

**The number is 68 MB/s, where the target is 250.** The six batches gave 66, 74, 68, 66, 74 and 83. None of 22.4 million requests failed, and none broke a promise.

| p99 over that in holds | all sites, in the worse phase | its interval | by site |
| --- | --- | --- | --- |
| Reads | 1.06, which is 22.7 over 21.5 ms | 0.84 to 1.32 | 0.91, 1.00, **1.30,** 1.25 |
| Writes | 1.04, which is 33.6 over 32.3 ms | 0.82 to 1.31 | 0.98, 1.14, **1.26, 1.29** |
| Moving tables | 1.03 | 0.88 to 1.23 | 1.03, 1.44, 1.05, 1.19 |

The limits hold as the count defines them. The held p99 was 1.10 times the quiet one for reads, and 1.15 for writes, where 4561 had 1.5. The nodes' CPU while held was 1.08 times the quiet one, but 1.17 in the first batch. Two sites by themselves are just over the limit. The first site's hosts were noisy in all slots, which pulls the pooled ratios towards 1.

| | out, in turns | out, unbroken | back, unbroken |
| --- | --- | --- | --- |
| **Until the last promotion** | **91 s** | **80 s** | **71 s** |
| **The hardware's limit,** as in [4360](4360-where-the-time-of-a-batch-goes.md) | 9 s | 9 s | 15 s |
| Disk work after that | 37 s | 67 s | 27 s |
| *Seconds until half, 90% and the last:* | | | |
| machines have their files | 69, 77, 84 | 67, 74, 75 | 60, 65, 66 |
| moves are filled and verified, in each site | 53, 75, 88 | 47, 72, 78 | 43, 63, 69 |
| are promoted | 65, 85, 91 | 61, 79, 80 | 52, 69, 71 |
| are purged | 69, 86, 91 | 63, 80, 81 | 54, 70, 72 |
| machines have compacted | 104, 117, 118 | 88, 140, 141 | 74, 77, 98 |
| *The cores* serve clients | 15% | 15% | 15% |
| compute for moves; send for them | 14%; 6% | 15%; 6% | 17%; 8% |
| wait for their host | 3% | 4% | 5% |
| **are idle** | **61%** | **60%** | **55%** |
| The disk is busy; and without moves | 15%; 8% | 16%; 8% | 20%; 8% |
| *A node's* **work waits for its budget** | **41%** | **44%** | **58%** |
| it works below its budget; it has none | 45%; 13% | 41%; 14% | 33%; 8% |
| The last machines | `hot`, at the floor of 17 to 18% | `cold`, waiting for such ones | `hot`, at the floor |

## What stands in the way

A batch takes 5 to 10 times the hardware's limit. I had expected about 90 MB/s from the higher floor. The speed did not move, and clients' p99 did, though on other machines.

1. **A `hot` node spends 42 to 60 core-seconds on a batch, at a budget of 0.7 cores.** That alone is the batch's time. One site by itself needed 26 to 40 ([4600](4600-what-harms-clients-on-the-rig.md)), and why four cost more was not traced. 250 MB/s would take half of each node, and the limit on p99 lies at a fifth to a quarter.
2. **So a row must cost less than half,** in every part at once. All machines spend 460 to 590 µs on one. Tuning has not done that. Sending RocksDB's files unparsed might, and needs keys without the storage's id, which is a new format.
3. **Steering adds nothing here.** The slowest nodes sat at their floor, and the slowest site sets the time.
