# A sweep reads the log of every replica

**Problem.** A sweep that looks only at what changed must not miss a row that a client has seen. In a prototype one case broke every design: the baseline came from replicas A and B, and the changes from B and C.
A failed write lies on C when the marks are taken. The baseline does not see it. Later a read repair puts it on A, a client reads it, and neither B's log nor C's has it after its mark.

| option | with one replica down | |
| --- | --- | --- |
| any quorum of logs | nothing | Unsound, as above |
| remember which replicas each range's baseline came from, and ask those | a full pass for the ranges that used it | A record for each range, in every checkpoint. And a doubt is resolved by a CQL read, which picks its own quorum, so the record would be untrue for just the rows that matter |
| have the repair put every logged row on a quorum, and take its cursors as the marks | nothing | Loaded rows are not logged one by one, so a failed write that a load put on one replica is still missed. It also needs reads from one named replica |
| **the logs of all replicas, or else "unknown"** | a full pass for the shards that it holds | A row that has come onto a quorum since the marks has reached *some* replica since. That is the whole proof |

None of the first three was built: each failed on paper. The last needs no record of quorums at all, and works with any mix of digests and CQL reads.

**What it costs.** While a node is down, moves read all of its shards while mirroring, as every move did before. On a ring of three nodes a site that is the whole table; on 250 nodes it is about 1% of the shards.
A node that restarts keeps its log, so a move waits for a silent node about as long as a full pass would take, up to 90 s.

**In the simulator** each replica is two nodes, for the even and the odd shards, so that a lost log leaves part of a storage unknown. Logs are lost, overflow and fall silent at random, and reads keep to two replicas of three and then turn.
