# A settling that was believed too late

**How it showed.** By reading, and then in a unit test. It was not seen on a cluster.

**Cause.** Twelve seconds into a read repair, Cassandra sends it to spare replicas, and counts their answers whatever their site. Decant relied on the driver's timeout of ten.
But a process that wakes from a pause finds the answer and the timer both due, and may take the answer. It would then hold rows for settled that a far site lacks.

**Fix.** `RequestHedger` measures each statement that waits for every site by its own steady clock, from before it is sent until its answer is used. Past the timeout, an answer counts as a failure.

**Test.** `RequestHedgerTest.aSettlingIsNotBelievedOnceSpareReplicasMayHaveCounted`.

**Cost.** A settling that a pause interrupts is done again.
