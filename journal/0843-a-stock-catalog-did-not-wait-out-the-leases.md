# A stock catalog did not wait out the leases

**How it showed.** By reading 0504. Its fix is in Decant's own nodes. A catalog on stock Cassandra can lose a site's server registry and be back within a lease. A move then passes a paused server by, which wakes and answers from the purged copy.

**Cause.** A mover believed the registry as soon as it could read it.

**Fix.** Where the catalog's nodes are not Decant's, the process that reads the registry does the waiting (`CatalogRestarts`). It cannot tell a lost disk from a restart, so it goes by its connections: for a lease and a tenth after the site's only node,
or two of them, have gone or come, a read of the registry fails. So it does after the process's own start, as it knows nothing of the time before. Only movers read the registry, so no request waits.
A handshake that was under way then takes longer than a lease, and is repeated, as in 0504.

**Tests.** `CatalogRestartsTest`, and `CassandraStoreIT.theRegistryOfAStockCatalog…`. All five tests of the first were seen to fail without the wait. The case of 0504 does not carry over to stock nodes, which refuse to start on an empty disk at a known address. With an old disk it was played once, by hand:
the node was back 8 s into a lease of 50, the move ended after 65, and no answer was wrong. It was not played without the fix.

**Cost.** On a stock catalog, a mover finishes no handshake and moves no watermark of the repair in its first 11 s, nor for as long after such a restart. The lease of a server that is dead is waited out only after that.
