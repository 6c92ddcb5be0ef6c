# Fewer packets between nodes

**Problem.** Three of every four rows that a node writes come from another site. Each had its own messages, thread and sync, though no client waits for it. On the rig's machines a packet costs
about 130 µs at each end (0.49 of a core for 3,800 a second), and its bytes almost nothing. The method is in [0420](0420-threads-that-sleep.md).

**Decision.** `CrossSiteWrites` holds Cassandra's own messages back, and sends, applies and acknowledges them in batches. Timeouts and hints are still Cassandra's.
A batch is logged, synced once, and only then put in the memtable and acknowledged, so a replica shows nothing that is not synced. A batch goes to as few replicas of a site as can forward it.

| option | run | CPU | TCP segments | disk writes | p99, reads / writes |
| --- | --- | --- | --- | --- | --- |
| **batches** (6d8c42c): sent after 25 ms, applied after 25, acknowledged after 200 or by 128 | 1 | **0.74 ± 0.05** | 0.69 | 0.37 | 0.89 / 0.91 ± 0.14 |
| **sent after 100 ms** | 2 | 0.96 ± 0.05 | 0.98 | 0.99 | 1.01 / 0.98 ± 0.11 |
| | 3 | **0.92 ± 0.03** | 0.93 | 0.91 | 0.98 / 0.99 ± 0.17 |
| acknowledged after 1 s or by 128 | 2 | 1.00 ± 0.04 | 0.97 | 0.98 | 1.10 / 1.07 ± 0.10 |
| **acknowledged after 1 s or by 1,024** | 4 | **0.96 ± 0.03** | 0.96 | 1.00 | 0.99 / 0.96 ± 0.14 |
| applied after 100 ms | 2 | 0.99 ± 0.04 | 1.00 | 0.93 | **1.13** / 1.06 ± 0.10 |
| applied after 8 ms | 3 | 1.02 ± 0.03 | 1.01 | 1.12 | 1.05 / 1.03 ± 0.16 |
| `TCP_QUICKACK` off after each read, but for every fourth | 2 | 0.99 ± 0.04 | 0.95 | 0.99 | 0.88 / 0.90 ± 0.10 |
| | 3 | 1.02 ± 0.03 | 1.00 | 1.01 | 0.89 / 0.90 ± 0.17 |

- The first try at later acknowledgements changed nothing because 128 of them gather in 170 ms. Run 3's "sent after 100 ms" included that try.
- Applying later makes reads slower. We think that is because a site's replicas then differ for longer, and a read must ask the third; larger bursts would do it too.
- Connections between nodes are one-way, so about a third of their packets are bare ACKs. We expected `TCP_QUICKACK` to remove most, and it removed few or none: as we read Linux, it still answers every second small segment.

**What it costs.** A write reaches the other sites up to 150 ms later, and no promise speaks of that. Of the 4 s after which a coordinator writes a hint, 1.15 s are spent waiting.
Each step of a move waits for facts to cross, so **the catalog's writes are not held**; 6d8c42c had held them too. Hints wait for their answers, which therefore leave after 100 ms and not 1 s.

**Bounds.** A message that waits to be applied still counts against Cassandra's limit for its sender, so a slow disk pushes back as before. What waits to be sent is bounded by the batch's size and its time.
If a batch fails, none of it is acknowledged, and the coordinators keep hints.

**Not built: servers that write to the replicas themselves.** A node now handles about 3,400 packets a second: 1,670 for reads, 1,380 for its own site's writes, and 350 for other sites. Writing directly would
save about a fifth of them (calculated), and a hop. But hints and the sending to other sites would become ours, and Cassandra is to stay the engine for replication.
