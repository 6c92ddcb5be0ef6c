# What else the servers tried

**Problem.** After [0430](0430-reads-without-a-coordinator.md), what more can a server or a client save the nodes, and which of its heuristics still earn their lines? The machines and the turns are those of 0430.
Most of the switches are in commit 3c4314e. **None of the ideas was kept.**

## Cheaper requests

Each is against 0.98 cores a node, a p50 of 4.2 / 11.0 ms and a p99 of 17.9 / 30.3, in the same turns.

| idea | how it was bounded | cores | p50 | verdict |
| --- | --- | --- | --- | --- |
| a write without its version read | skipping it, which is unsafe | 0.93 | 4.0 / 8.4 | 5% at most, and we found no safe way |
| a client that sends a shard to the same servers | sending *all* requests to one server of the two | 0.91 | 3.8 / 10.2 | 7% at most. A call is shared by node, and a client does not know the nodes |
| a client that sends a key to the same server | built in the load | 0.94 | 4.2 / 10.7 | within the noise |
| concurrent reads of a key share one | counted, with each key sent to one server | | | 4 reads a second of 3,000 met another. P2 would let even fewer share |

A write could go out at the clock's time, with replicas refusing it if they hold more. But if one takes it and two refuse, someone may have read it, and writing it again higher makes one put take effect twice: 0052's trouble again.
With two servers a site, these runs say nothing of affinity among 150, where calls would be shared much less.

In a noisier run, 2 ms between calls to a node and asking only four of the six nodes cut the calls by a third, for 0.60 cores against 0.63 to 0.68, and the worst p50 of ten options.
A call costs a node about 150 µs, so there is little left in reads. **Writes are what remains**: at 6,000 requests a second a node had 1,500 packets a second for all reads, and 3,000 with its neighbours, of which 1,440 were bare TCP acknowledgements.
Asking Linux to delay those gave 0.89 cores, against 0.89 to 0.92. Having the server write to the replicas itself would save most of them, but that is replication, and stays Cassandra's.

## Steering reads away from a busy replica

While batches moved at up to 25 MB/s; 25 to 36 s each. Reads' p50 / p99 in ms.

| which replicas are asked | |
| --- | --- |
| **the two that have owed an answer least long**, and the third after 5 ms | 4.2 / 12.9 |
| any two that are not late | 4.2 / 11.6 |
| by a moving average of their answers' times | 4.1 / 12.6 |
| the first line's two, and the third only after 100 ms | 4.2 / 12.2 |
| all three at once | 4.0 / 11.2, for about 7% more CPU |

Background work slows all nodes alike, and most of the tail was the hosts'. The first stays, as passing over a paused node takes the same lines.

## A paused or dead node

At 8,400 requests a second, which is 70% of the most that we could send. Each fault lasted 30 s. p99 in ms, for reads / writes.

| run | fault | the 30 s before | during | failed |
| --- | --- | --- | --- | --- |
| 1 | paused | **3,970 / 3,904** | **11,630 / 11,641** | **16,766 before, and 58,320** |
| 1 | paused | 14.4 / 27.7 | **43.7** / 80.0 | 0 |
| 1 | killed | 50.8 / 62.5 | 26.3 / 50.5 | 0 |
| 2 | paused | 22.9 / 35.6 | 21.7 / 46.0 | 0 |
| 2 | killed | 74.0 / 92.7 | 24.6 / 36.1 | 0 |
| 2 | paused | 18.2 / 34.3 | 16.0 / 38.5 | 0 |

Run 1 started a cold load process at the full rate, and it was jammed before any fault. Every failure was its own pool's, and the servers' histograms show no request over 1 s in either run. So we take the first line for the load's,
though it jammed again just as the node paused. Run 2 raised the rate in steps. The second line is 3.03 times normal, which misses the limit of 3; its three windows of 10 s were at 1.3, 1.0 and 4.4 times. The checker found no violation.

## Heuristics taken out

| what | evidence |
| --- | --- |
| a server spares a coordinator that has woken (0031), removed in bbb4294 | in turns after four returns, writes' p99 in a median second was 23.2, 23.0, 23.7 and 23.2 ms with it, and 26.3, 23.7, 26.1 and 20.5 without. Pooled, each was worse twice |
| a server repeats a call that is merely slow, within an allowance; the same commit | it never fired, with moves, pauses or kills |
| a coordinator waits longer for a spare replica on a ring that is behind (0120), removed in b8439cf | it was for point reads, which no longer go that way. `DirectReads` asks no spare that is itself late. The pauses above ran without it, and the short `rush`, `backlog` and `overload` pass. 0120's burst was **not** repeated |

Reads of rows over 16 KiB still go through a coordinator, so a ring that is behind on those has lost that help.
