# What clients feel of a copy

**Problem.** A move counts only while clients' p99 stays within 1.25 times. I expected garbage to decide that: a scan allocates
every row, and a pause stops every client of the node. I had planned a reader of SSTables that allocates nothing.

**First I measured.** Four sites of three nodes on one quiet machine of 32 cores, 1,143 requests a second, windows of 6 s, each site doing one thing:

| | MB/s | read p99 | write p99 | pauses, ms a second |
| --- | --- | --- | --- | --- |
| nothing (seven windows) | | 5.1-7.7 | 9.6-12.0 | 0-0.6 |
| compare, `nice` 10 | 28 | 9.8 | 14.5 | 1.3 |
| compare, `SCHED_IDLE` | 23 | 7.4 | 12.7 | 0.3 |
| compare, `SCHED_IDLE`, flat out | 70 | 9.0 | 14.3 | 2.3 |
| load, `nice` 10 | 35 | 8.6 | 16.5 | 0.4 |
| load, `SCHED_IDLE` | 28 | 7.3 | 14.4 | 0.6 |
| no Decant: 8 idle-class processes that only compute | | 6.8 | 14.2 | 0.4 |
| no Decant: `dd` of 13 MB files, each synced | | 5.5 | 18.3 | 0 |

Pauses were a quarter of a percent of the time at worst, so the reader was never written. The scheduler and the disk mattered.

**The disk.** Cassandra's `trickle_fsync` is dropped on the way to its compressed writer, so a file goes out all at once with the commit log behind it. Two windows each, at 24-30 MB/s, in another run:

| a loaded file is | write p99 |
| --- | --- |
| (no load: three windows while the JIT still gained, and a last) | 15.2, 15.4, 13.8, 9.5 |
| synced at its end | 19.9, 18.9 |
| pushed every 256 KiB with `sync_file_range` (`dc3becb`) | 15.7, 14.8 |
| **synced every 256 KiB** | 15.5, 13.2 |

I had expected the plain sync to lose, for its journal commits. It did not, and it needs no native call.

**The scheduler.** `SCHED_IDLE` beat `nice`, and reaching a safepoint took no longer (0.1 ms a second). But where other processes
fill every core, a starved thread would hold up its JVM's pause, and a load might never end. So a node uses it only while 15% of its cores are spare. That danger is reasoned, not measured.
