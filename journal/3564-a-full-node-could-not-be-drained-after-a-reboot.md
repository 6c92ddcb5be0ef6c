# A full node could not be drained after a reboot

**Found by** an outside test. The drain stood at 0% for good, and its groups had two voters.

**Cause.** A drain waits until a living replica has joined, and this one had no room for what it had missed.

**Fix.** A leaving replica that is full and not ready is rebuilt from its neighbours, as one that is down. It costs nothing. An added node still takes no share of such a group unasked.

**Test.** `ReplicaPlannerTest.aDrainWaitsForItsNodesJoinUnlessThatHasNoRoom`, which failed before.
