# 1480. The catalog on groups

## The problem

The catalog's port has three things that a replica's merge has not: erasures of ranges, rows that end, and a tie-break by value. And the facts that say where groups are lie in the catalog, which is itself a group.

## Erasures and rows that end

| option | why not, or why |
| --- | --- |
| Keep a marker for ever, as for documents | The index of open orders and the invalidation logs are read several times a second, and would pass over every marker since the founding |
| Teach the replica's log and streams about ranges | A second kind of change in the one loop that everything rests on |
| **An erasure is a row of its partition, and each replica forgets dead rows by itself** | Chosen. Following, joining and write-back need no change. The port already allows an erased row to come back |

An erasure of one key is a row of that key, so that a partition's ranges stay few. A replica forgets what a read meets, and sweeps a page a minute for partitions that nobody reads.
A row's end is set by the median of the writer's clock and two replicas'. By the writer's alone, a mover whose clock is a day behind would write notifications that have already ended.
None of these was measured against another.

## Fences

A fence is a row of the catalog. A node applies another site's rows only for a lease after it has read those rows, so a fence tells the nodes that answer and waits out the rest.

The catalog's own replicas cannot renew that lease when their site has lost its power: they must hear the other sites before they vote. The first idea was to exempt them.
Then a node that was paused through a fence would take in what the retired site has written since, its orders included. Now they hold the same lease, and may also renew it from the notes of all of their site's catalog nodes, a quorum of which has synced every fence.
If none of those has read the catalog in its present run, they ask the other sites too.

On Cassandra the ring kept a settling read away from a retired site. Here the server or mover is the coordinator, and may not have heard of the fence. So it reads the fences *after* the other sites have answered, and drops the answers of any that are retired. That costs one more local read.
