# A stalled node counted on nodes that could not take its place

**How it showed.** By reading (0751). A node whose disk stood fell silent if any two nodes of its site had not said that they were stalled too. So the site refused reads that it could have answered:
of the shards that two stalled nodes share in a site of more than three, and of those that a stalled node shares with a dead one in any site.

**Cause.** It counted all of its site's nodes, and took silence for health.

**Fix.** It asks only the two before it and the two after it on the site's ring, and is silent only while each of them answers that it is sound, and open to clients.
If none answers it is silent too: then either it cannot hear, or there is no quorum with it either.

**Tests.** `DiskWatchdogTest.inALargerSiteOnlyTheReplicasOfItsOwnShardsCount` and `aStalledNodeThatHearsNobodyIsSilent`. `aNodeIsSilentOnlyWhileAQuorum…` makes the same demands as before, through the new methods.

**Cost.** Silence is all or nothing. While one shard needs the stalled node, reads of its other shards that must repair it can time out.
