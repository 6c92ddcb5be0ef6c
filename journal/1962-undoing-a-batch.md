# Undoing a batch

**Problem.** Undoing a batch took a command for each table.

**Options.** A wish that the batch's driver obeys would answer at once, and pace itself. But a driver may act at any later time, and 1360 is about one that woke and rolled back promoted moves. It would need a kind of order that is void when late.
The other way is for the server to give each table the ordinary cancel within the call. That adds nothing to the protocol, and a repeat finishes what a failed call began. We chose it.

It cancels the batch first, and then cancels every move that has been ordered, promoted or not: one that is not promoted here may be so elsewhere. A table that has been moved again is skipped and named.

**Figures.** 2,000 tables in two sites, on 8 loaded cores, where the batch itself took 78 s: the rollback's call took 15 s, and the expiry's 17 s. Every table was then checked. At 50,000 moves the call may outlast the client's five minutes, and would need its retries.

**Wrong at first.** After an expiry the batch's count of purges stayed at 0, as its driver looked only when the retention would have ended. A tester found that a table whose later move had been cancelled was skipped.
