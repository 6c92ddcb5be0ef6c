# A full site had no way back after a loss of power

**Found by** an outside test. Two or three disks of a group were full, and behind another site, when their machines rebooted. The group's tables got 503 in that site for good. Added nodes and drains changed nothing, and only deleting a table helped.

**Cause.** A join must take all that the neighbours and the other sites have, and had no room for that. A successor was named, and began, only while both of its neighbours voted.

**Fix.** That rule keeps the predecessor's vote for as long as its group needs it, and one that is too full to join has no vote to keep. So a drain now names its successor if each neighbour votes or is too full as well, one seat at a time, and the successor begins. Its join is the usual one in doubt: it takes all that both neighbours, its predecessor and the other sites have. In the outside test's cluster, reads were back 5 s after the drains.

**Not fixed.** The site serves no reads of those groups until it has room or successors. A full replica could vote without the rows that it has no room for. But it cannot tell those from rows that an old disk has forgotten, so that would give stale reads. Letting `node go-on` spare them would not do either: beside one roomy neighbour it would have to spare that neighbour's rows too. Neither was built.

**Cost.** A successor that waits for a neighbour's vote asks its predecessor's node for a report at each attempt. Without a voter to clone, the first successor logs all rows anew. Movers and the new nodes need this release.

**Test.** The stories `three-full-disks-reboot-and-are-drained` and `two-full-disks-reboot-and-one-is-drained`, and `ReplicaPlannerTest.replicasThatAreAllTooFullToJoinAreDrainedOneAtATime`, which all failed before. The story `a-full-predecessor-alone-has-a-write` shows that nothing is left behind. `JoiningTest.aFullSiteThatIsBehindVotesAgainAfterALossOfPower` is expected to fail.
