# Reads without a coordinator

**Problem.** Five requests in six are reads, and the sixth begins with one. Through Cassandra a read is six messages in or out of the nodes, and wakes about as many threads, to fetch a row
that takes 75 µs to find. On the rig, messages are about half of a node's CPU. Sharing statements (0033) does not help there: two reads of one shard seldom meet in one turn of the loop.

**Choice** (d67395c). The server asks two replicas itself, on their bulk ports, and the connection's own thread reads the rows. Keys share a call by *node*, which they do far more often than by shard.
Cassandra still stores, replicates and repairs: whatever the replicas do not settle goes to it as before. `ReadCoalescer` is gone.

## Why it keeps the promises

The rule is that **a quorum gave the same answer**, each of them after the read began. It is the case in which Cassandra's own read repairs nothing. So `RowStore`'s contract is as it was, and the simulator, which stands in for that port, is unchanged.

| doubt | answer |
| --- | --- |
| an acknowledged write is missed (P2) | it is on two of three, so on one of any two. That one gives it or a later one. A read joins only a call that is not yet sent |
| a later read takes the answer back (P4) | the answer was on two of three already |
| the two differ | the third is asked, and any two that agree decide, even on the older version: that is what asking those two first would have given. Otherwise Cassandra reads and repairs |
| a node is catching up, or met damage | its bulk port opens last, and damage restarts the process |
| the server's picture of the ring is wrong | a node refuses a shard that it does not hold, and a quorum smaller than the site's |
| a row is not synced yet | it reaches the memtable only after the sync, as for any read |
| memory | a call has 16 keys, and a row over 16 KiB is answered by its size alone. A server has four calls to a node at most |

`DirectReadsTest` checks the first two over 20,000 reads among writes that reach the replicas one by one.

## Measured

One site of six nodes of 4 cores, which also held the catalog, with 3,000 requests a second, 1.6 million documents, and 1,200 writes a second from a second site. The options took turns by the second in the same
processes (commit 3c4314e), 18 to 29 s each. Cores are the machines' own count. Latencies are in ms, for reads / writes. The hosts were busy, and p99 is good to a few ms.

| | a node's cores | the servers' machine | p50 | p99 |
| --- | --- | --- | --- | --- |
| through Cassandra, a statement each | 1.27 | 1.38 | 5.4 / 11.5 | 17.8 / 28.6 |
| **direct, on threads that block** | **0.92** | 1.64 | 4.2 / 10.4 | 13.0 / 27.2 |
| the same, four calls at once before reads gather | 0.97 | 1.68 | 4.1 / 10.6 | 18.2 / 30.8 |
| direct, on the event loop (commit 54aa7d8) | 0.93 | 1.45 | 4.5 / 11.0 | 14.4 / 26.4 |
| on the loop, four calls at once | 0.98 | 1.54 | 4.2 / 11.0 | 17.9 / 30.3 |
| that, and a difference goes straight to Cassandra | 0.97 | 1.46 | 4.2 / 10.7 | 21.8 / 32.1 |

Two earlier runs, in turns of 5 s, gave 0.72 and 0.67 of the nodes' CPU. In the first, p99 was no better: 19.9 / 37.1 against 19.0 / 34.3.

- **The event loop lost.** It saves the servers' machine a tenth, but no request was faster, and it takes 250 more lines, with the wire format written twice.
- Replicas differed in 0.4% of reads, since another site's write reaches them in different batches. With the third replica, about one read a second was left to Cassandra, in place of twelve.
- Calls grow with the load: 1.3 keys at 3,000 requests a second, and 2.9 at 9,000, where a node used 1.5 cores. At 12,000, p99 was 17 to 31 / 32 to 48 ms for 40 s, with the nodes half idle. Then our one load process fell behind.

## What it costs elsewhere

On one machine, beside a6d72fd, so with the nodes' own gains (0420 to 0422) in it too. [The benchmarks](../docs/benchmarks.md) have the set-up, and the runs with uniform keys and little memory.

| the nodes' µs a get, in four turns of 6 s from a cold start | a6d72fd | now |
| --- | --- | --- |
| in batches of 100 | 201, 169, 152, 135 | 22, 26, 21, 22 |
| of a document of 64 KiB | 1,244, 1,329, 1,018, 1,041 | **2,551, 1,685, 1,190**, 958 |

- A row over 16 KiB is read twice, once for its size, which takes back all that the nodes gained. A larger bound would let a server's open reads hold more than its heap.
- With little memory, the nodes read about twice as many bytes from disk as a6d72fd's. We did not find why.
- On rings without Decant's nodes, a batch's gets no longer share statements. Not measured; 0033 suggests up to seven times the CPU for those.
- The servers' machine works a fifth harder, and a node has a thread for each server's connection, of which it takes 2,048. Neither was tried with 150 servers in a site.

## What went wrong

- **Large rows flooded a node.** `ApiIT.batchesOfSmallDocumentsAndThenLargeOnes…` failed. Reads are paced by a guess from the storage's recent rows, and a wrong guess used to cost one shared statement, which the node refused at 4 MiB.
  Now it cost hundreds of statements of 1 MiB, which timed out. Our first fix let the replica's answer correct the guess, but still skipped the replicas while the guess was high; small rows wore it down again, and the test failed in one run of two.
  Now every read asks the replicas first, and is paced by its own size (f165571).
- **A first statement waited 5 s for a paused node**, since the driver prepares it on one node. That was always so, and shows more now that the first `SELECT` may come at any time. In the short `paused-node`, writes' p99 was 2,057 ms.
  A second attempt now starts after 20 ms, and it was 34.
