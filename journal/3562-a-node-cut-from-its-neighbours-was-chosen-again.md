# A node that was cut from its neighbours was chosen again and again

**Found by** a review ([3361](3361-a-node-cut-from-its-neighbours-stopped-purges.md)). The simulator then showed a collection that stood at `created`, a lost shard that gave 503, and a found disk's rows that never reached the other site.

**Causes.** A collection prefers the readers that have kept their terms, whatever they have failed. Copies between sites used the first replicas to answer, and needed each.

**Fixes.** A reader that has failed every errand for 30 s loses its preference, and gets it back if another fails too. `ShardSpread` now makes all copies of a shard between sites, also a new site's. A neighbour stands in for a taker that fails, and one with the same lineage for a giver. Rows that only the cut node has are still waited for.

**Cost.** Such a collection may keep markers, as it would beside a dead node. A copy still waits for the cut node's calls to time out. After a passing failure, a shard may cross between sites twice.

**Tests.** Three in `CutFromNeighboursTest`. Four of their five runs failed before.
