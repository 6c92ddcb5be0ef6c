# A simulated read outlived a replaced node

**How it showed.** Seed 71001529 failed on correct code: a row was read, and a later read could take it back. The case is `simulated-read-outlives-a-replaced-node`.

**Cause.** The simulator's own. A read met a failed write on one replica, and that node was replaced, in one step, before the read had repaired the other.
The row was then returned, and on one replica. A real node waits out a request's timeout before its first pull (`ReplicaCatchUp`), and so gets the row back from the repaired neighbour.

**Fix.** When a read's repair lands, a replica of that read which was replaced meanwhile gets the row too, as a file, which is how a pull brings it.
Nothing else is made kinder: a replica that lost the row unnoticed (`Ring.wipe`) does not get it back, and the replaced node logs no write that the repair would push.

**Test.** `StoreTest.aRowThatAReadReturnsStaysThoughItsOnlyReplicaIsReplacedMeanwhile`, which fails on the old model.
