# Threads that sleep until they have a task

**Problem.** At 12,000 requests a second a node of commit a6d72fd used about 2 of its 4 cores, little of it on rows, and what requests use, moves cannot. Cassandra's idle workers
poll for their next task in sleeps of 10 µs, for 10 ms ([0023](0023-idle-workers.md)). In a profile of a node that used them in only some of its slots, that polling alone was 15% of the JVM's CPU.

## How this entry and the next two were measured

Four sites with the rig's delays, each with a ring of three that also held the catalog. The measured site had nodes of 4 cores, and got 1,500 requests a second. The other three sent 250 writes a second each.
So a node had the reads and the rows of one of the rig's, but 11 peers and not 23. Servers read straight from the replicas. All data was in memory.

A scratch build switched each option on or off by a hash of the clock's slot, of 3 to 5 s, the same on every node and independently of the other options. Each figure is from a regression of the changes
between one slot and the next: on over off, with two standard errors. CPU is the three machines' own count. A slot's first second is left out. No request failed in any run.

**Our first regression used levels and not changes, and showed almost nothing**: ±0.11 for CPU and ±0.39 for p99, as the hosts' load drifted. The repair's rounds added more noise, so the third and fourth runs had no movers.

## The options

| option | run (slots) | CPU | thread switches | p50, reads / writes | p99 |
| --- | --- | --- | --- | --- | --- |
| **`StageExecutor`** for reads, writes, answers and CQL | 1 (55) | 0.93 ± 0.05 | 0.61 | 1.04 / 1.09 ± 0.13 | 1.07 / 1.08 ± 0.14 |
| | 4 (99) | **0.81 ± 0.04** | 0.43 | 0.89 / 0.90 ± 0.09 | 0.92 / 0.91 ± 0.18 |
| **the coordinator hands its own replica's write to another thread** | 2 (94) | 1.01 ± 0.04 | 0.99 | 1.04 / **0.94** ± 0.06 | 0.93 / 0.86 ± 0.11 |
| | 3 (66) | 0.97 ± 0.03 | 0.99 | 1.03 / **0.94** ± 0.04 | 1.08 / 0.99 ± 0.15 |
| answers are counted on the event loop, beside `StageExecutor` (7885bfc) | 3 | 1.00 ± 0.03 | 0.98 | 1.01 / 1.01 | 0.97 / 0.99 |
| | 4 | 0.98 ± 0.03 | 0.99 | 1.01 / 0.99 | 1.00 / 0.99 |

The executor saves about the same 0.11 to 0.14 of a core in both runs: the fourth had every other saving in it already. The thread that went idle last gets the next task, so few threads exist.
A plain pool with a queue would start all 256 writers and wake them in turn; we did not measure one. Its queue holds 65,536 tasks, and past that the caller runs its own. Cassandra's limits on bytes in flight come long before.

**Cassandra's coordinator syncs its own replica before it sends the write to any other**, if the stage has a free place: `performLocally` runs in place, and comes first. So two syncs ran one after the other.
Never running a task in place mends that, and took code away. Local reads through CQL are handed over too, which was not measured: clients' small reads no longer go that way.

Counting answers on the event loop helped only beside Cassandra's own workers (0.88 of the switches). It was removed in d95b530.

## Looked at and left

- **The rough clock** was read every 2 ms, by a thread that took 3% of the JVM's CPU. It is now every 20 ms, as local clusters already had it. That is too little to show in turns, and we did not try.
- **Garbage collection.** With 24 tables moving all the time, a node of 4.5 GiB paused for 8 to 13 ms every 15 to 22 s: 0.06% of the time, so it is not in the p99. Without moves it was 9 to 21 ms about every 80 s.
  The collector's threads were 0.25% of the JVM's CPU. We changed no setting, and tried no other collector.
- **What is left** is flat in the JVM. Over half of a machine's CPU is its network's tunnels, and follows the count of packets: see [0422](0422-fewer-packets-between-nodes.md).
