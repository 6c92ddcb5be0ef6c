# A dead node that was added again was never replaced

**Found by** an outside test. `node add` ended the drain of a node that had just died. Its groups stayed on two replicas beside a spare, and `doctor` did not name it.

**Cause.** Any silent node was listed as `expected`, as if it were new and empty, and nothing watches those.

**Fix.** A node that holds replicas is `arriving`. Movers conclude the same of one that an earlier release has left `expected`.

**Cost.** None.

**Test.** `MachinesTest.aDeadNodeThatIsAddedAgainIsStillReplaced`. Its `expected` node failed it before.
