# An emptied node knew only part of its ring

**How it showed.** An outside tester of the protocol killed all nodes of two sites of four. Two of one site stayed down, and one of the other came back on an empty disk.
A repair was `done` though half of the first site's shards had no quorum up, and 141 of 400 acknowledged documents were then 404 there.

**Cause.** An empty or damaged disk has no saved ring, and gossip does not tell of a node that has been down since before its peers started. The catch-up waits only for the tokens of those it pulls from.
So the next nodes of that site passed for replicas, and their answers for a quorum.

**Fix.** Tokens and host ids follow from the list of members, which every node's configuration has, also one that 555dafc rendered. Before Cassandra loads its ring, `SavedRing` saves each peer that the disk lacks.
An emptied node thus starts with the ring that an intact one has. So does a node that was killed before it had heard all its peers. To refuse calls to a site until all its tokens are known would be as safe, but one dead node would then cut this one off from that site.

**Test.** `SavedRingTest`, and the case `by-hand/forgotten-ring`, which is the tester's. It needs eight nodes, so CI does not play it. With the saving taken out by hand, `SavedRingTest` fails: the ring has 1 peer of 5. It does not cover the call at the start, which only the case does.

**Cost.** One local write for each peer, at a start on a disk without a ring. The order of `members` in `node.properties` now matters to a node, as it always did to `render`.
