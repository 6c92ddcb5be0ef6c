# Fills and hung disks held a node's memory

**Found by** a review.

**Pieces of fills were bounded for each replica,** at 64 MiB as they arrive and as much for each pace while they wait. A node has many replicas. Both bounds are now the node's: an eighth of its heap, or 64 MiB if that is more. The cost is that a node refuses pieces sooner, which are then sent again, or copied from a neighbour.

**A replica's queued writes failed only once its disk had closed,** which a hung read puts off for good. Their calls kept their room, and a connection whose calls hold too much is not read, for any replica. They now fail as the closing begins. The closing itself must still wait: a write that is under way may land, and RocksDB cannot be closed under a reader.

`NodesRoomTest` has both, and both fail without the fix.

**Refuted: abandoned far calls stay for an hour.** They do, unless their connection is replaced, which a silent one is. But a call that has been sent keeps no request in the wire, and each counts against the process's `SendBudget`. A stream abandons at most 48, and only when it begins anew.
