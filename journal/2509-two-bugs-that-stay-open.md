# Two bugs that stay open

Both were found by a review. Each now has a test that is expected to fail. No fix was built.

**The backstop cannot replace a corrupt row whose version has grown** (K23; `UnequalReplicasTest`). It wins every merge, so reads of its key fail until somebody puts or deletes it. To swap it for a neighbour's row is not safe by itself: the replica may have acknowledged later writes that lost against it, and its vector covers them. A loud error would become a stale read. A fix has to drop the row and have the replica join, with both neighbours, without trusting its vector for that key.

**A death fails requests while a slow node lacks a fill** (K38; `SlowNodesTest`). A move goes on once two replicas have the fill. If one of those dies before the third has copied the shard, requests fail until it has. Nothing is lost. For a node that was dead this is the price of moves that wait for none. For one that is only slow, `created` could wait for every replica that answers and has room. That would have one starved node hold up every move onto its groups, which was not weighed by a run.
