# Where the time goes after the first changes to moves

**The questions, which one machine cannot answer.** [4360](4360-where-the-time-of-a-batch-goes.md) found the rig's machines mostly waiting. Since then files travel beside the loop, verifying goes by the log, steps are shared, and servers steer the budgets. What is the four sites' number now, is it within the limits, and what binds? And does the cell of 44 small machines show a gain, without which a run on 1,000 is not worth its cost?

## The rig

The product was 60131b7b, with default settings. The rig had its full size, and a second machine for servers in each site: 60 machines. **They were other machines than in 4360,** whose hosts took more of their cores, so the two runs compare only roughly. Two batches warmed it up, at 51 and 55 MB/s. Four were counted, where a whole count has six. Held time is left out, and the limit is counted as in 4360.

| | out, in turns | back, in turns | out, unbroken | back, unbroken |
| --- | --- | --- | --- | --- |
| **Until the last promotion** | **199 s** (30 MB/s) | **119 s** (50) | **95 s** (63) | **131 s** (45) |
| **The hardware's limit** | 9 s | 15 s | 9 s | 15 s |
| Disk work after that; the most allowed is 120 | 97 s | **135 s** | **132 s** | 92 s |
| *Seconds until half, 90% and the last:* | | | | |
| machines have their files | 65, 138, 173 | 75, 107, 107 | 48, 75, 85 | 70, 119, 120 |
| moves are filled and verified, in each site | 98, 140, 196 | 99, 111, 118 | 69, 84, 89 | 102, 121, 125 |
| are promoted | 140, 186, 199 | 108, 119, 119 | 78, 91, 95 | 111, 128, 131 |
| are purged | 143, 187, 200 | 110, 120, 122 | 82, 94, 96 | 115, 131, 133 |
| machines have compacted | 206, 222, 272 | 133, 218, 239 | 108, 203, 222 | 140, 151, 155 |
| *The cores, until 90% of the machines have their files:* | | | | |
| serve clients | 18% | 19% | 18% | 21% |
| compute for moves | 8% | 10% | 11% | 10% |
| send for moves | 2% | 2% | 3% | 1% |
| wait for their host | 13% | 21% | 19% | 25% |
| **are idle** | **59%** | **48%** | **50%** | **43%** |
| The disk is busy; and without moves | 19%; 13% | 28%; 16% | 25%; 18% | 30%; 20% |
| *A node's seconds, until then:* | | | | |
| work waits for its budget | 17% | 18% | 13% | 8% |
| it works below its budget | 45% | 61% | 64% | 63% |
| it has no work at all | 38% | 21% | 23% | 29% |
| The first machine has its files after | 27 s | 35 s | 38 s | 35 s |
| *The last machine, and the median one:* | | | | |
| budget, as a share of its cores | 11%, 40% | 47%, 37% | 64%, 36% | 25%, 56% |
| seconds in which work waited for it | 179, 32 | 9, 31 | 9, 13 | 12, 22 |
| cores that the host took | 21%, 34% | 9%, 22% | 54%, 8% | 13%, 49% |
| CPU a row, of all machines | 735 µs | 349 µs | 415 µs | 399 µs |

| median and p99, ms | quiet | held | until the last promotion | during the disk work |
| --- | --- | --- | --- | --- |
| reads | 11, 53 | 12, 59 | 12, 65 | 12, 63 |
| writes | 17, 88 | 19, 92 | 19, 115 | 19, 105 |

**The number is 37 MB/s, where the target is 250, and it does not count,** since two batches' disk work took too long. The limits on p99 held over all sites: 1.02 times for reads, 1.16 for writes (1.05 to 1.27), and 1.45 for moving tables' writes (1.27 to 1.61). One site by itself broke them, with 1.28, 1.40 and 1.88. The hosts' noise makes the held p99 high, and so the ratios easy. None of 30.7 million requests failed, and none broke a promise.

With a fixed share of 50% in place of the steering, one batch out ran at 73 MB/s. Reads' p99 was then 1.26 times and writes' 1.77, and in the same one site 2.7 and 3.4. Its disk work had not ended when the count gave up, after 173 s that were not held.

## The cell

Both commits ran on the same 44 machines, the new one first, once each. After two batches to warm up, 100 moves of 853 MB went out and back in turns, at 1,500 requests a second. No request failed, and none broke a promise.

| | c3ad84e4 | 60131b7b |
| --- | --- | --- |
| MB/s, out and back | 6.7, 5.9 | 8.4, 7.2 |
| CPU a row | 797 µs | 567 µs |
| Reads' p99, running and held | 233 and 107 ms: 2.2 times | 132 and 47 ms: **2.8 times** |
| Writes' | 288 and 127 ms: 2.3 times | 230 and 69 ms: **3.3 times** |

So the cell gains a quarter, and clients are quicker both ways, though the hosts may explain some of that. It is far outside the limits. The quiet time before each second batch was still busy with the first one's compactions, so CPU a row is too low on both sides.

## One machine

`lab bench move --sites 1 --megabytes 2000 --tables 8 --rate 3000 --warm-up 20 --quiet 8` ran three times on each commit, alternately, on 32 cores. A † marks a run whose host kept its cores waiting for four minutes in all.

| | c3ad84e4 | 60131b7b |
| --- | --- | --- |
| MB/s | 74; 100; 111 † | 104; 49 †; 77 |
| µs a row | 61; 46; 49 † | 46; 54 †; 50 |
| p99 until the promotion, reads | 1.52; 2.06; 2.33 † | 1.30; 1.08 †; 1.46 |
| writes | 1.59; 1.71; 2.18 † | 1.35; 1.04 †; 1.36 |
| With the disk work, reads | 1.57; 1.82; 2.04 † | 1.37; **4.35** †; 1.52 |
| writes | 1.59; 2.19; 2.46 † | 1.28; **4.31** †; 1.44 |
| Seconds of disk work | 9 to 18 | 25 to 49 |

Clients feel less, at a lower speed, and **no run keeps 1.25.** In the run with 4.35, syncs stalled for 168 ms of each second, against 12 to 14 in the others. That may be the host, and it may be the disk work. A row's CPU fell by a third without clients ([4202](4202-a-fill-keeps-its-slow-replicas.md)), but **not here.** Gets that ask three replicas and the slices' wake-ups may eat that gain: neither was measured apart.

## What stands in the way

A batch still takes 8 to 22 times the limit, and the machines still mostly wait.

1. **The fill is now nearly all of it, and the budget seldom binds it.** Steps from the fill to the promotion take 9 s for the median move in three batches, where they took 20 to 35. But a node works below its budget for about 60% of the time, and a share of 50% gave only 73 MB/s. In the two batches back, the last machines hardly waited for their budgets, and three neighbours finished together. So pieces wait for each other or for round trips. Which ones has not been measured: the next step is to time each stage of a piece on the rig.
2. **The slowest site sets the time.** The first machine has its files in 27 to 38 s, which would be 160 to 220 MB/s, and the last takes 2 to 6 times as long. In the first batch one node's budget was 0.4 cores, as its loop was dear and the steering had lowered it.
3. **The disk work has become slower:** 92 to 135 s, against 18 to 33. Compaction now rests with the other work, and freeing files in steps counts as disk work too. The clients' p99 in that time is 1.0, so it could go faster.
4. **A one-core machine has no budget that keeps the limit.** Its floor is 0.15 cores, and steps, flushes and the kernel's packets never rest.

I had expected that cheaper verifying and keeping slow replicas would treble the rig's speed, as one site by itself reached 155 MB/s ([4221](4221-servers-steer-the-budget-by-rests.md)). Four sites go at the pace of the worst of 36 machines.
