# A frozen coordinator counted late answers

**How it showed.** By reading; storage (`docs/storage.md` at 8daf97dd) admitted the first half. It has no case on real processes.

**Cause.** A node that has lost its disk waits one request's timeout before it pulls, so that every write which it acknowledged has reached its other replica, or has failed. But a timeout of Cassandra's only ends a wait.
A coordinator that is frozen finds both answers on waking, and takes them. So replica A acknowledges, loses its disk and catches up; B gets the write after that; and the client is told that two disks have what only one has.
A read that repairs a replica has the same fault, and so has a server's direct read, which counted an answer of any age. So has the repair's push to another site.

**Fix.** The clock is read after the last answer has come, and a quorum that took longer than that wait is refused (`QuorumDeadline`). A freeze after that reading is harmless: both replicas had the row in time.

- The node's query handler turns such a read, write or batch into a timeout, which the server sends again or reports as a 5xx.
- A push counts no answer after the deadline, however late its outcome is asked for.
- A direct read that is over a second old counts no more answers, and is left to Cassandra.

**Tests.** `QuorumDeadlineTest` freezes a real coordinator inside a write, a prepared write and a batch. `DirectReadsTest.answersThatLieFarApart…` freezes a server between two answers. Each fails without its check.
The refusal of a coordinated read has no test of its own.

**Cost.** A request whose coordinator stood still for over 4 s now fails, where it may have succeeded. One more reading of the clock for each statement.

**Not covered.** A clock that stands still while its machine does, which the assumptions exclude. The repair's question of which versions another site holds is the subject of [0730](0730-late-answers-passed-for-a-quorum-of-another-site.md).
