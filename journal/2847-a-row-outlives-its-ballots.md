# A row can outlive its ballots

**Open,** and found by a review of 2585. A conditional put is accepted, its row reaches one replica of the table or stays on the wire, and its writer gets a 5xx. Two disks of the catalog are lost. A patch with the same condition wins. The row then lands, and replaces it. A rival put or delete stays, as its turn is later.

**The cause.** Only the ballot told later rounds of that row. The table's quorum cannot tell it from another site's conditional put, which must beat the patch (2846 has the argument).

| option | what it lacks |
| --- | --- |
| A patch takes a new turn after a loss | It drops other sites' acknowledged patches |
| The writer keeps sending the row | It may be dead, or cut off |
| Rounds read all three replicas after a loss | It misses the wire |
| Every node refuses rows of closed epochs, and rounds wait until a quorum has all that any replica of the group has | This would do. It needs an epoch in every write, known to each node under a lease, and stops a group's conditions while any of its nodes is dead |

None was built. `AssumptionsTest` now shows the bug, and is expected to fail. Its control, which loses no disk, refuses the rival.
