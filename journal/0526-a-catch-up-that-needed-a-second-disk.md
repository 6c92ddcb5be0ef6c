# A catch-up needed as much room again as the node held

**How it showed.** Case `catch-up-needs-a-second-disk`: a node that was 60% full missed 200 tiny writes and rebooted. Every pull ran out of room, and the node never returned.

**Cause.** Cassandra's repair sends the whole of each partition that differs, and a partition is a shard. One missed write in each shard brought a second copy of everything.

| option | verdict |
| --- | --- |
| pull a few shards at a time, and compact in between (not built) | a table of one large shard still needs its size again, and so does the compaction |
| a pull of Decant's own, by digests (not built) | the least traffic, but a second protocol between nodes whose bulk ports are shut |
| **look each received row up, and keep it only if it would change the node's own** | the room needed is that of what was missed. A patch of two calls in Cassandra's stream reader |

**Fix.** `MissingRows`. Cassandra's checks for room, which count all that is sent, are off. The pull fails instead when a row must be kept and less than 50 MiB is free.

**Tests.** `MissingRowsTest`, and case `catch-up-needs-a-second-disk`.

**Cost.** The node reads its own copy of each shard that differs once more. As much as before crosses the network.
