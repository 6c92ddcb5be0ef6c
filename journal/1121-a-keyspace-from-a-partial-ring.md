# A keyspace took its replicas from a partial ring

**How it showed.** Two outside testers, of the protocol and of the operator's tools, saw it in the code. A new keyspace got its replicas from the nodes that one node knew of. That could be too few in a site, or none, for good.

**Cause.** An emptied node does not hear of a peer that is down. `placement add` required a node in each site, and `decant init` not even that.

**Fix.** Decant's own nodes now start with their whole ring ([1061](1061-an-emptied-node-knew-part-of-its-ring.md)). For stock nodes, and rings that lack a site:

- A new keyspace gets at least as many replicas in a site as another of Decant's has on that ring, up to three.
- Before it changes anything, `init` requires of each ring a node in every site that holds the catalog. While there is no catalog, it requires of a stock ring the file's `sites`.

Nothing tells how many nodes a stock ring is meant to have before its first keyspace. So `init` is still to be run with all nodes up, and the doctor warns of fewer than three replicas.

**Test.** `CassandraStoreIT.aNodeThatKnowsPartOfItsRing…`, which fails without the fix, and `anInitRefusesARingThatLacksASite`.

**Cost.** `init` makes the rings' schemas one after another.
