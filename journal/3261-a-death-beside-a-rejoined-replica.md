# A death failed reads beside a replica that had joined anew (K38)

**Found by** a review, and left open by [2886](2886-an-unfilled-replica-seconds.md). A node misses a move, reboots, and votes before it has copied the fill. If a neighbour then died, reads failed with "it has no whole copy" until the copy had ended.

**Cause.** While a table retains an old copy, or once it has collected, a server checks each new term against [a proof](2920-a-switch-onto-old-disks.md). That check asked for two filled replicas, though one that covers the proof's vector is all that it then looked for.

**Fix.** For a read, the check takes the same quorums as the read itself: a filled replica that covers the vector, and any second. Movers still ask for two filled ones.

**Cost.** One more call where the proof is not met, and the read fails anyway.

**What stays, as two faults among three replicas.**

- An unfilled replica *with a full disk* cannot second a read of a row that it lacks. The row may be on the filled replica alone. Answering it without a second copy could let a later read take it back. This is by reading, and was not played.
- Within a switch a proof has no vector yet. A replica that joins anew just then, and a death beside it, still make the shard wait for a mover.

**Test.** `SlowNodesTest.norWhileOneThatHasJoinedAnewLacksIt` fails without the fix.
