# What harms clients on the rig

**The question, which one machine cannot answer.** The rig moves 67 MB/s with idle cores, and a larger budget breaks the limit on p99 ([4561](4561-the-rig-and-the-cell-after-the-second-changes.md)). Which part of a fill does the harm where packets cost and hosts steal cores: sending, writing, ingesting, or computing?

**No one part does.** Only the number of ingests stood out, in one run of two. The rest grows with the bytes.

All figures are of one site of the rig at 4,500 requests a second, which stands in for the other sites' writes. Hosts stole 9 to 25% of the `hot` nodes' cores, and up to half of one. The p99 at rest was 16 to 50 ms. **These are other machines than in 4561, and one site is faster than four, so the speeds do not compare.**

## Each part in turns

A throwaway build drew all its settings anew every 2 s, and held the nodes' work in every fifth slot. Each slot was compared with the one before it, by a robust regression. The figures are percent of p99, with one standard error. Speeds are of files, of which 100 MB/s are about 180 of rows.

| change | slots; budget | reads | writes | MB/s, of 83 to 115 | verdict |
| --- | --- | --- | --- | --- | --- |
| **At least 400 ms between a replica's ingests** | 74; 25% | **−18 ± 5** | **−15 ± 7** | −10 | Taken |
| 500 ms, on calmer hosts | 80; 30% | 0 ± 6 | −5 ± 6 | +4 | |
| 900 ms, for 300 | 40; 25 and 45% | −1 ± 8 | −8 ± 9 | −6 | No more gain |
| No third read | 74 | +15 ± 5 | +7 ± 7 | −10 | It stays |
| Fetching 96 KiB at a time, for 512 | 74 | −10 ± 5 | −13 ± 7 | −26 | Mostly just slower |
| 192 KiB | 40 | +4 ± 7 | −2 ± 9 | −1 | |
| Fetching everything twice | 74 | +7 ± 5 | +6 ± 7 | −13 | So the network is a part only |
| Writing 128 KiB at a time, for 512 | 74 | +8 ± 5 | +9 ± 7 | +2 | |
| Not reading the file back from the disk | 74 | −2 ± 5 | 0 ± 7 | −5 | |
| Not waiting for a gap between clients' syncs | 40 | −5 ± 7 | −6 ± 9 | −12 | |
| Slices of 0.3 ms, for 1 | 74 | 0 ± 5 | −3 ± 7 | −10 | |
| Slices for 4 s of a piece, for 0.9 | 74 | +3 ± 5 | +2 ± 7 | −9 | |
| No yielding | 40 | +4 ± 8 | +1 ± 9 | −5 | |
| No idle class, in three runs | 74, 40, 80 | −13 ± 5, −7 ± 8, +8 ± 6 | −18 ± 7, −2 ± 9, +9 ± 6 | | They disagree, so it stays |
| Workers on one core; on two | 80 | −9 ± 7; +4 ± 8 | −10 ± 7; +3 ± 8 | −49; −24 | Just slower |
| Receivers 150 ms apart, for 25 | 80 | −3 ± 6 | −3 ± 6 | −12 | |
| A budget of 45%, for 25 | 40 | +22 ± 7 | +24 ± 8 | +43 | |

Among so many trials, one gain of three errors is evidence and no proof. Beside clients a replica now rests 60 times as long as its ingest took, up to 500 ms. That adds about 200 ms to a piece. Paced sockets, sending from the idle class and compaction were not tried.

**Wrong guess:** the bursts on the network. Nor do clients' threads wait for a core: on one node, waits of over 0.4 ms came to about 50 ms a second at a budget of 50%, and 10 at 25%.

## Steering follows noise here

With default settings, budgets sat near their floor of 14 to 17% while the rests showed no harm: p98 was 1.02 times for reads, and 0.98 for writes. A replay of those latencies had `MedianPart` swing between 0.3 and 3, with the hosts. In a later run two of the site's servers advised 0.1 to 0.2, and the other two about 3, for minutes.

| budget, with the longer rests | MB/s of rows while copying | reads / writes over held, in cycles of 12 s |
| --- | --- | --- |
| Fixed 20%, 7 cycles | 131 to 177 | 1.06 / 1.08 |
| Fixed 30%, in turns with that | 170 to 235 | **1.28** / 1.21 |
| Steered, but low advice is followed only slowly; 11 cycles | 129 to 189 | 1.12 / 1.19 |

The last is the commit "Let a node with cores to spare follow low advice only as it lasts". Its budgets wandered from 14 to 32%. Among four sites the lowest would set the time and the highest the harm, so it was removed. Instead **a machine of three or more cores keeps up to 0.7 of a core, and advice raises its share to a quarter at most.** The price is argued: where p99 is about 1 ms, 0.6 cores already cost 1.37 times ([4422](4422-the-default-budget.md)), and steering cannot go below the floor.

## The count

It ran with a floor of **0.8** cores (097190e2), default settings and quiet times of 20 s. The batches in turns gave 111, 98, 104 and 160 MB/s, and the unbroken ones 108 and 156. So **the number is 114, where the target is 250.**

Reads were 1.18 times those held (0.98 to 1.61), **writes 1.29 (1.07 to 1.64), which is over the limit,** and moving tables 1.35. CPU while held was 1.00 times the quiet one. None of 4.1 million requests failed, and none broke a promise. The floor was therefore lowered to 0.7, **which was not run.** The loads of the earlier trials were not checked to their end.

| unbroken | out | back |
| --- | --- | --- |
| **Until the last promotion** | **55 s** | **38 s** |
| The hardware's limit, as in [4360](4360-where-the-time-of-a-batch-goes.md) | 9 s | 15 s |
| Disk work after that | 30 s | 24 s |
| Half, 90% and the last of the machines have their files | 51, 54, 54 | 36, 37, 37 |
| of the moves are promoted | 35, 49, 55 | 25, 34, 38 |
| *The cores* serve clients | 18% | 18% |
| compute for moves; send for them | 15%; 4% | 22%; 8% |
| wait for their host | 17% | 9% |
| **are idle** | **45%** | **43%** |
| The disk is busy; and without moves | 24%; 14% | 26%; 14% |
| *A node's* **work waits for its budget** | **43%** | **48%** |
| it works below its budget; it has none | 48%; 9% | 49%; 4% |
| The last machines | `hot`, at 20 to 25% | `hot`, at 23 to 25% |
| *A piece's mean ms:* waits to be built; is built | 762; 322 | 384; 230 |
| is staged; waits for its ingest; is ingested | 136; 194; 16 | 137; 237; 17 |
| µs a row in the workers; on the loops | 33; 9 | 22; 5 |

## What binds

1. **The limit on p99 lies at a fifth to a quarter of a node's cores,** and a batch costs a `hot` node 26 to 40 core-seconds. 250 MB/s would need 27 to 41%. So a row must cost a third to a half less, in every part at once, as with files that are sent unparsed.
2. **On the way out the `hot` nodes build everything,** while the `cold` ones, at twice the budget, hardly wait for it.
3. **A batch shows no progress for its first 5 s.** In one site it ends about 1 s after its last file. Small tables still wait behind large ones, which costs the batch no time there. Neither was changed.

Moves' network is not mistaken for requests on these machines: a node was charged 0.68 and 1.41 cores where its machine was busier by 0.68 and 1.28. So the formula stays.
