# A death failed requests while a slow node lacked a fill

**Found by** a review (K38, [2509](2509-two-bugs-that-stay-open.md)). A move goes on once two replicas have its fill. If one of them died, requests failed until the third had copied the shard. So they did beside a node that had heard no neighbour, and said after 10 s that it was ready ([2545](2545-ready-without-its-shards.md)).

| option | why not |
| --- | --- |
| A move waits for every replica that answers | One starved node holds up all moves onto its groups, and it does nothing for a node that was away |
| A lone node is never ready | A site could not be started one node at a time |
| **The unfilled replica seconds the filled one** | Built |

**Fix.** An unfilled replica already stores and logs what streams bring. Once a filled one has answered, and the other has refused twice, the coordinator asks that one to answer with the rows that it has. Two such answers are no quorum.
That gives what the same two would answer after the copy, as the copy brings only what the filled one has. Every write is still on two disks, and logged on both.

**Cost.** Each call then takes about 60 ms more, until the copy ends. A read writes its row back to the unfilled replica, which logs it, so a feed may report that unchanged key. A node of 0.6.0 skips the new field, and refuses as before.
While a table retains an old copy, a replica that has joined anew since the switch seconds only if a server has met it beside two filled ones: [the switch's proof](2920-a-switch-onto-old-disks.md) needs those.

**Test.** `SlowNodesTest.aDeathFailsNoRequestWhileASlowNodeLacksAFill`, which was expected to fail. It now also loses the filled disk afterwards. The simulator's least informed quorum counts such pairs too.
`UnequalReplicasTest` shows that two unfilled replicas still refuse. `ReturnsTest` had expected the refusal beside a filled one, and now expects the document.
