# A test trusted stale gossip

**How it showed.** `BulkOnNodesIT`'s `aCopyWaitsForAFullReplica…` failed once, after 1.7 s: a load that should have been refused went through.

**Cause,** by reading. The test fills a disk, and waits until every node says that it is full. The test before it had filled that disk too, and freed it. So the wait could end on the old gossip, with the news of room still on its way.

**Fix.** It first waits until every node sees room. Its assertions and limits are unchanged.
