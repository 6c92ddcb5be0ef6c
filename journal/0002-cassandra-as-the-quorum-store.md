# Cassandra as the quorum store, one partition a shard

**Problem.** Moves need an eventually consistent quorum store across four sites, with no consensus service, that an operator would trust with 1.5 PB.

| option | for | against |
| --- | --- | --- |
| **Cassandra 5.0** (chosen) | local quorums, replication between sites, repair, and operators who know it. Starts from Maven jars: 12 nodes in 14 s | about 0.4 ms of CPU a statement; its defaults break our promises (docs/design.md lists how) |
| our own store over RocksDB (not built) | could batch across tables, so far cheaper a request | years of replication, repair and membership to earn trust for |
| a ring in each site, and our own replication between them (not built) | moves cross no site boundary; exact lag | home-made replication, and an outbox write for each write |

**Layout.** One partition a shard costs 10-20% more a point read and 20-25% more a write than one partition a row. In return a copy is batched
(220 µs a row on 12 replicas against 1,650 row by row), a table can be scanned without reading its neighbours, and a purge is one tombstone a shard.

**Open.** 21 GB in 16 shards is 1.3 GB a partition, which nobody has measured here. Shards go up to 65,536 for that reason. Measure it, and advise splits by the result.
