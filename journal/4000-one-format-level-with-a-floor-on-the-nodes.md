# One format level, with a floor on the nodes

**Problem.** A review found three private gates against programs of earlier releases: a letter at the end of a server's run, another at the end of a mover's, and a row that each site's movers wrote. Each guarded one feature. This release adds records that 0.6.0 cannot read, and rules, such as a table's home, that a server of 0.6.0 would break without noticing. Such a server knows no level, and may be paused for any time.

**Choice.** One level, as in Pebble, raised in two steps. Every node first stores a *floor*, and refuses each call whose head does not say that its caller knows that level. Only then is the level written into the catalog.

**How to shut 0.6.0 out.** All were argued from its code, and the last was built.

| option | why not |
| --- | --- |
| An unreadable row in the invalidation log, so that a renewal fails | Movers hold no lease, and would go on. The row lies in a site's own catalog, which may be lost, and old movers erase dead logs |
| An unreadable row among the sites' facts | A running server keeps the list that it has, and its lease |
| A new cluster id | Every replica's `identity` names it |
| **Nodes refuse the calls** | It covers servers, movers and nodes with one rule, and needs no lease to be outwaited |

The floor has a tag below 64 in the charter and in a request's head. So the unchanged code of 0.6.0 refuses a node's note that has it, and every call from a process that has heard of it. The floor travels with every call and every replica's answer, so a replica cannot join without it. It is not sent to a retired site: that site must still read its notice, and may be a cluster of its own.

**Why the level does not travel so too.** A server could then hear it from one node, restart in a cut, and find only nodes that have not. Read from its own site's quorum, it is found again. The price is that processes hear up to about a second apart, so all must accept new records before they have heard.

**When it rises.** Safety does not depend on seeing every old server, but a rise that overlooks a running one is an outage. A mover reads every site's heartbeats, and needs six looks in a row, over 1.2 leases, with no new one from an earlier release. It counts looks and not time, because a server cannot beat while its catalog is down. A run's release is in its name, as 0.6.0 refuses a new field in a heartbeat.

**The hold.** A plain flag would let a mover that was paused after its last look shut out programs that an operator has just put back. So a hold and a rise each write a row, and then read the other's in every site. A hold therefore needs every site, as the rise does. A flag in the topology was not built: it could be lifted only by another restart.

**Wrong guess.** `CatalogStore.readIn` looked as if it read another site's own partitions. It named the caller's group, which no earlier caller had noticed, as they read shared ones. The first stories showed it.

**Cost.** Counted from the encoding: 5 bytes in a request's head and 3 in an answer's, and no call. A cluster that this release has founded makes no call for the level at all. In an upgraded one, one mover of each site reads one row every 1.2 leases. While a rise is awaited and not held, that mover greets every node five times in 1.2 leases.
