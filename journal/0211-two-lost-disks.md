# Two lost disks that vouched for each other

**Problem.** C had missed 200 writes. The site was cut off and A emptied, and while A pulled, B came back on an old disk. Both logged "Caught up", and the 200 were gone.
A asked whether its neighbours were sound only before it pulled. The decision was also spread through calls to Cassandra, where no simulator could reach it.

| option | verdict |
| --- | --- |
| ask again afterwards whether the peer answers reads (not built) | B may have lost its disk and caught up in between, having given A nothing |
| a peer serves no pull while it is behind (not built) | a site that loses power would never come back |
| **each run of a node has a random number, which must be the same before and after the pull** | enough, since a node forgets nothing within a run: it starts again at any damage (0210). A harmless restart of a peer costs the pull |

The question rides on an echo, as the witnesses' does. It used to be a read that a node which is behind drops, so a "no" took a timeout.

**The simulation** is apart from the main one, whose store has no nodes that start. It runs the real `CatchUpProtocol` on two sites of three replicas, with up to two lost disks at once.

| | seeds that broke the promise |
| --- | --- |
| the whole protocol | 0 of 100,000 |
| without the new rule, hidden by the port or deleted from the code | 12 of 2,000 |
| without the other sites when a neighbour is behind | 1,047 of 2,000 |
| without witnesses | 421 of 2,000 |
| without waiting for writes that are under way | 5 of 2,000 |

These rules are no `Safeguard`s, because each of those needs a story in the main simulator. The port hides what a rule goes by instead.

**A write still on its way.** A acknowledges a write, loses its disk and catches up, all before the write reaches B. B's answer then completes a quorum of which only B has it. The node already waited out
the write timeout before its first pull; the simulation is the first test of that. It rests on the coordinator counting no answer after its deadline. One that is frozen across the deadline could, if on waking it sends the write and
hears back before its timer fires. We did not close that: the server would have to refuse every answer that is late by its own clock, and the node to wait out the server's longest timeout, 10 s. A bulk comparison has a gap of the same kind between two replicas' digests, which we did not examine.

**What the simulation excuses.** A write that both of its holders lost when nobody else had it. To refuse in that case too, a site would have to refuse for ever after any two lost disks, since it cannot know what was on them.
It also assumes that some witness always answers (0100).
