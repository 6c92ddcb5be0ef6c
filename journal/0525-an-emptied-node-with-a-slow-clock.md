# An emptied node with a slow clock stayed down to its peers

**How it showed.** Case `empty-disk-and-slow-clock`: a node came back empty, with its clock half an hour behind. It caught up, but the others took it for dead, and a neighbour that rebooted waited for it for ever.

**Cause.** Without its keyspace `system`, Cassandra takes its gossip generation from the clock. Peers ignore a generation below one that they have heard.

**Fix.** Once a second each node asks one peer which heartbeat that has heard from it, and raises its generation past one that is ahead of its own (`GossipGeneration`). No clock is in that, and it holds for old and damaged disks too.

**Test.** Case `empty-disk-and-slow-clock`.

**Cost.** One echo a second for each node. Nodes of the last release do not answer it.
