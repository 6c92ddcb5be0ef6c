# Whom a request waits for

**Problem.** On a warm cluster a move of 2 GB was slowed to 6.0 MB/s, and p99 was still 1.27 / 1.29 times. So what clients felt was not the bytes, and no pace could help.
All figures are from one machine of 32 cores, four sites of three nodes, and about 3,000 requests a second.

**How we looked.** We recorded every wake-up and every switch, and blamed each long wait for a core on the thread that held it. We also timed each request to the disk, and laid the slow requests beside the nodes' logs.
To compare options we switched between them every 0.8 s within one move, since two runs differ by more than most options do.

## The JIT

Bulk threads hardly ever made a request wait. The JIT's did: 412 of about 700 ms of long waits in a quiet second, and 819 of 1,150 during a move, which gives all twenty-eight JVMs new code to compile.
A thread that wakes on the compiler's core waits for the next tick, 4 ms. p99 of reads in ms, in three series; each cell is 4 to 10 s:

| the JIT's threads get | all others get | quiet | in a move | quiet | in a move | in a move |
| --- | --- | --- | --- | --- | --- | --- |
| nothing special | | 4.7 | 5.9 | | | 5.8 |
| a slice of 100 ms | | 4.4 | 5.8 | | | |
| | a slice of 0.1 ms, as do they | 5.1 | 5.3 | | | 5.0 |
| **a slice of 100 ms** | **0.1 ms** | 3.5 | 4.3 | 4.2 | 5.3 | |
| that, and nice 10 | 0.1 ms | | | 3.8 | 4.7 | |
| that, and nice 19 | 0.1 ms in the second series only | 2.7 | 4.8 | 3.1 | 4.6 | 4.2 |
| `SCHED_IDLE` | likewise | 2.7 | 5.5 | 2.7 | 4.8 | 4.9 |

A low priority does most for a quiet cluster. But a node that restarts under load is slow until its code is compiled, so it fills its cores, and its compiler would then never run. Without privileges
a thread cannot take its priority back. Slices leave every thread its share, so we chose them. They also leave more of the JIT in the quiet p99, which makes 1.25 times easier to keep than a low priority would.

The whole benchmark, with all else in this entry and in 0122, one run each: **21.9 MB/s with slices** (2,445 requests a second), and **8.5 without** (3,328).

**What they cost.** Short slices mean more switches. On 16 cores close to their capacity, the reads' median was 3.2 ms against 2.8, and p99 20 against 11. The benchmark's probe, which runs on cold JVMs, found
4,900 to 5,400 requests a second with them, and 6,700 and 7,400 without. So part of the gain above may be less traffic. But later runs with slices found 6,200 and 8,800 (0123), so the probe says more about the machine's mood than about them. Kernels before 6.12 ignore all this.

## The disk

| what stalled writes | how we knew | now |
| --- | --- | --- |
| a replica's write of 256 KiB: fresh pages, and the kernel preempts nobody meanwhile | 515 waits a second of 1.3 ms each | writes of 32 KiB. No longer among the twelve worst |
| `fdatasync` of each piece, which also writes metadata and flushes | over a third of the load's time on the disk | `sync_file_range`, and a rest after a piece if clients wrote meanwhile. The file is still synced before any read sees it |
| a flush, on all twelve nodes at once, and the deletion of their commit logs after it | 100 to 290 ms, at the moments in the logs | flushes trickle like compactions, and segments go to the `Shredder` |
| the first write to a new segment | 80 to 90 ms every 45 s, which is how long one lasted | its pages are found beforehand, 128 KiB at a time |

The first two together, in two moves, p99 for reads / writes: 4.3 / 7.7 and 5.4 / 15.8 before, 4.0 / 7.3 and 4.5 / 8.0 after. The rests alone were within the noise. The last two were not timed apart.

## Smaller things, and wrong guesses

- `cold` uses Zstd at level 2, not 3: a fifth to a third less time, for 1% more bytes. Level 1 would be 6% more. Chunks of 16 KiB are slower a byte, and a tenth larger.
- Scans make 10 KB of garbage a row in each site, so nodes collect four times as often during a move, for 8 ms each. That is a third of a percent of slow reads, where the limit allows one percent in all.
  A local node's heap may now be 2 GiB, not 1.5. A scanner that parses SSTables itself would make none, but safety would rest on our copy of Cassandra's format. Not built.
- We suspected the idle class, since safepoints waited 6 ms on average for starved bulk threads in a very fast copy. But it beat the ordinary class, nice 19, and cores set aside for bulk work: 4.9 ms against 5.2 to 5.7.
