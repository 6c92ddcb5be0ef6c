# A drain left two replicas on one rack

**Found by** an outside test: `machines-to-the-letter` (K58).

**How it showed.** A drain of a rack's last node was taken. One rack's failure then cost each of its groups the quorum.

**Cause.** The planner keeps replicas apart only where there are three racks, and counts them without the node that leaves.

**Fix.** Such a drain gets `409 nowhere-to-go`. Two that race each look again after their write, as they did for the number of nodes. A dead node's replicas are still rebuilt wherever there is room.

**Cost.** To give up one of three racks, add a node in another first.

**Tests.** `MachinesTest.noDrainTakesARingFromThreeRacksToTwo`. `machines-to-the-letter` has its strict check back.
