# What a piece of a fill waits for

**The question, which one machine cannot answer.** On the rig a batch ran at 37 MB/s with idle cores, and a larger budget hardly helped ([4361](4361-where-the-time-goes-after-the-first-changes.md)). There every wake-up, call and sync takes milliseconds. In which stages do pieces wait on those machines, do the changes below remove that, and what binds then?

## On one machine first

A library that was preloaded into every process added a random wait, of 1.5 ms on average, to each wake-up and sync. Six nodes then moved 1.1 GB in 100 tables on five cores. Each line has the changes above it, and gives the third and later batches of new JVMs. The cores were nearly full, so these figures show little.

| | s | a piece's ms: delivering; staging |
| --- | --- | --- |
| Receivers no longer wait for the one that reads back ([4400](4400-a-fill-is-read-back-through-the-database.md)) | 19.1 | 346; 83 |
| Slices book their turns. Files are written and checked in parts of 512 KiB for 128, and the next is fetched meanwhile. Receivers begin 25 ms apart, for 100 | 15.9; 16.3 | 215; 37 |
| A small table keeps its place in the mover's lane | 17.3 | 331; 53 |

The last change gained nothing there, as those tables' chunks were too small to wait for a lane. It was not timed by itself elsewhere.

**The budget's queue was a convoy.** Each slice of 1 ms was woken by the one before it, so a node did one slice for each wake-up, whatever its budget. That fits the 0.4 cores which the rig's nodes had used. Now a slice books its turn and sleeps by itself. Six spinning threads with a budget of two cores used:

| a wake-up takes | woken by each other | by themselves |
| --- | --- | --- |
| no longer than usual | 1.96 cores | 1.97 |
| 1.5 ms more | 0.73 | 1.98 |
| 3 ms more | 0.40 | 1.96 |

**Files share ingests.** The rig's batch brings a replica 300 to 600 files, and each stopped its writer for 13 ms or more. A rest of seven times its length now follows an ingest, and the files that have come meanwhile share the next. That adds 40 to 70 ms to a piece. Its gain for clients was not measured by itself.

**Wrong guesses.** I expected thousands of tiny pieces from splits into 256 shards. But a piece ends only where a *group's* shards do, so a site has 1,200, of which 1% are no files. Sending each file's checksum, in place of the receivers' check of its blocks, would save 0.5 µs a row, and was not built.

**A rebuild was bound by round trips too,** at one page of 240 KiB each. Its pages now grow with the time that the last one took, from 4 ms on. These are MB/s for one replica of 600 MB. Those beside clients had 400 requests a second, whose p99 rose by at most 1.35 times.

| | before | pages grow from 2 ms | from 4 ms |
| --- | --- | --- | --- |
| Beside clients | 169; 196 | 177; 169, at 1.5 times the p99 | 191; 201 |
| With slow wake-ups | 50, without clients | 135; 137 | 111; 107 |

Files that the source builds would move 8 core-seconds a GB from the new, idle node to one that serves clients. Only copying RocksDB's own files would do better, and that needs a new port.

## On the rig

It had its full size, and 12,000 requests a second. Its hosts took less than those of 4361, about 5% of the cores against 19%, and **the old build was not run on them.** So part of the gain may be the machines'. Each figure is one batch. The first four lines are a build with the changes above, and the others are 563d9d62b. That has 12 chunks a node in flight at most, for 5.5, and lets a verification by the log pass the files that wait. In both, another change could delay a piece's first check by up to 300 ms.

| a node's budget | MB/s, out; back | p99 over held, reads / writes: pooled, and the worst site | disk work, s |
| --- | --- | --- | --- |
| Steered, then 50%; cold JVMs | 73 | | 39 |
| 50% | back 138 | | 42 |
| 50%, 12 chunks a node | 160; 166 | | |
| The same, in turns | 175; 139 | 1.03 / 1.11; **1.48 / 1.87** | 34; 29 |
| 50%; cold JVMs | 153; 161 | | 36; 26 |
| **Steered, as by default,** in turns | **63; 62** | 0.86 / 0.84; 1.16 / **1.28** | 50; 32 |
| **Steered,** unbroken | out **29** | | 60 |
| 25% | back 120 | | 38 |
| 25%, in turns | 88; 97 | **1.27 / 1.41; 1.44 / 1.61** | 36; 31 |
| 14% | out 63 | | |

A fixed 50% gave 73 MB/s in 4361. The pooled ratios at 25% have intervals of 1.09 to 1.45 and 1.17 to 1.60. The others' are about 0.6 to 1.5, and a noisy site makes them look low. None of 27 million requests in these 15 batches failed, and none broke a promise.

| the way out | steered | 50% |
| --- | --- | --- |
| **Until the last promotion,** where the hardware's limit is 9 s | 94 s | 34 s |
| Half, 90% and the last of the machines have their files | 69, 79, 87 | 26, 29, 29 |
| of the moves are promoted | 75, 90, 94 | 33, 34, 34 |
| Cores serve clients; compute for moves; send; wait for the host; are idle | 15; 13; 5; 5; 62% | 42% idle |
| The last machine's budget, and the median one's | 13%, 17% | 50% |
| It waited for that | 83 s, 36 s | 19 s, 16 s |
| *A piece's mean ms, held time included:* | | |
| the chunk waits for a mover's lane | 3,604 | |
| the builder covers its quorum | 46 | 47 |
| **waits for room, and for its budget** | **343; 1,876** | **787; 796** |
| builds | 285 | 245 |
| a receiver waits for its budget | 202 | 136 |
| fetches; writes; checks | 40; 25; 16 | 52; 23; 13 |
| waits for the ingest; ingests | 11; 7 | 45; 13 |
| reads back, as a mean of the three | 58 | 62 |
| the verifier waits; compares | 148; 96 | 89; 95 |
| a chunk is verified, with its mending | 222 | |

## What stands in the way

1. **The budget, and so what clients feel.** Pieces now wait for little else. A hot node is charged about 35 core-seconds for the way out, so 250 MB/s needs over 40% of its cores. But 25% already broke the limit on p99, while the hosts were calm, at 92 MB/s. A fixed share takes no rests, so the two do not compare exactly. What harms clients is the next thing to find: the sending, which runs in no idle class, the ingests, and the parts of 512 KiB were not told apart.
2. **The site that is steered lowest sets the time.** In each batch one of the four fell to 5 to 8%, and in the unbroken one it stayed there. [4422](4422-the-default-budget.md) has since raised the floor to about 14%, which was not run on the rig, but a fixed 14% gave 63 MB/s. Nodes also count the kernel's sending for moves as requests, which halves the budget that steering starts from.
3. **Eleven seconds have nothing to copy:** 4 before the first move begins, and up to 7 from the last verification to the last promotion. At 50% the copying itself runs at 230 to 300 MB/s. The target leaves 24 s for all.
4. **A row costs 20 to 30 µs** on a busy machine without clients, where the target is 14. A profile had 17: LZ4 2.7, the rest of building 1.0, four scans 6.3, writing 2.4, checking 1.0, sending 1.2, loops 1.1 and others 1.5. No part of it is waste. Only files whose keys lack the storage's id could be sent as they are.
