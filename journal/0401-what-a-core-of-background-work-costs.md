# What a core of background work costs clients, and five ways that did not make it cheaper

**The question.** With the old throttles gone, should any come back? And can requests be steered around the work?

**How.** One site of the rig's shape, with the catalog on `hot`, under 3,500 or 4,000 requests a second. Batches ran back to back, while all nodes changed their setting together every 3 s, by the clock.
Each line pools its own seconds. The switches were a throwaway patch, and are in no commit. "Pooled" is p99 over that while held, reads / writes. A stall of the host in a few seconds can sway it,
so "typical" gives the same for the median second. MB/s is what the network brought to each node; the site moves three to four times that.

| run | setting | seconds | extra cores a node | MB/s a node | pooled | typical |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | a share of 12% | 48 | 0.35 | 7.5 | 1.10 / 1.09 | 1.09 / 1.11 |
| | 25% | 40 | 0.58 | 14.9 | 1.25 / 1.25 | 1.19 / 1.30 |
| | 25%, in the idle scheduling class | 41 | 0.62 | 14.8 | 1.44 / 1.52 | 1.25 / 1.29 |
| | 25%, files written out as they arrive | 40 | 0.60 | 19.1 | 1.31 / 1.39 | 1.33 / 1.41 |
| | 50% | 41 | 1.06 | 39.3 | 1.54 / 1.66 | 1.61 / 1.62 |
| 2 | 12% | 86 | 0.46 | 15.9 | 1.06 / 1.07 | 1.22 / 1.29 |
| | 25% | 96 | 0.70 | 27.8 | 1.29 / 1.34 | 1.45 / 1.46 |
| | one replica of three at a time, for 100 ms | 90 | 0.36 | 15.4 | 1.20 / 1.22 | 1.29 / 1.29 |
| | the same, with reads and coordinators steered away from it | 89 | 0.39 | 19.3 | 1.31 / 1.21 | 1.32 / 1.38 |
| | the same, for 300 ms | 90 | 0.14 | 7.0 | 1.15 / 1.11 | 1.33 / 1.25 |
| 3 | 10% | 78 | 0.40 | 12.5 | 1.12 / 1.12 | 1.07 / 1.13 |
| | 18% | 74 | 0.67 | 27.7 | 1.27 / 1.23 | 1.19 / 1.29 |
| | 18%, movers in the idle class | 78 | 0.64 | 24.9 | 1.31 / 1.22 | 1.18 / 1.23 |
| | 30% | 76 | 0.89 | 36.7 | 1.40 / 1.45 | 1.31 / 1.49 |

Each run was on newer code than the one before, with a cheaper copy and cheaper reads.

**What it says.** An extra core adds about 0.4 to 0.5 to the ratio, however it is scheduled. The median rises with the tail, so this is no rare stall that a priority could remove.
The likely cause is that virtual cores share real ones, and that requests share the single-threaded tunnels with the copy. That was not proven.

- **Taking turns among replicas** was the best hope: a quorum needs two of three, so the third could work flat out. It is no better than even work of the same amount. The other two take half as many reads again,
  a write loses its spare replica, and each call of a load waits for its node's turn, so longer turns moved almost nothing.
- **Garbage collection** was the first suspect. It paused a node 11 to 24 times in four minutes, for 0.1% of the time or less.
- **The JIT is real.** In the first batch after a start it took about half a core on each node for 25 s, and the pooled ratio at a share of 18% was 2.3. Later batches show nothing of it.
  It is left alone: it happens once for each start of a process.

So the only way to more MB/s within the limit is less CPU and fewer bytes for each row.
