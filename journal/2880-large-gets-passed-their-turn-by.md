# Gets of large documents passed their turn by

**Found by** an outside test ([2713](2713-two-reads-that-still-fail.md)). Beside a node that had missed them, 1,453 of 1,500 gets of 1 MB got 503, and other tables' gets waited for seconds.

**Cause.** Only a get's first call had a bound on the row's size. If that replica lacked the key, the fetch and the write-back had none. If it had an older, smaller row, the get took a turn for that size.

**Fix.** Every call of a get has the bound: its fetch and its second tries too. A get in its turn has twice the size that it was told, and else queues again. Nodes of 0.5.0 already obey that field, which a size in the answer of heads would not have had.

**Cost.** One more round trip for a large row that the first replica lacks.

**Test.** `UnequalReplicasTest.getsOfLargeRowsTakeTurnsThoughAReplicaHasSmallerOnesOrNone`. The case `by-hand/gets-beside-a-returning-node-stall-a-server` gave 900 times 200, and the other table's slowest get took 563 ms.
