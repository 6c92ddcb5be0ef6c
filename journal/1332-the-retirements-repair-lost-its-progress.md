# The retirement's repair lost its progress

**How it showed.** An outside tester asked whether it ever ends among moves and restarts. It noted its place only after each 256 tables. Within those it had the checkpoints of large tables, which expire after 14 days, or 19 TB at its pace.
If 256 tables held more, a restart lost all that was older, and restarts could keep it from ever ending. A restart also had it read again the small tables, and each finished one that had moved since.

**Fix.** Its checkpoints do not expire. It notes each table that is done, and then erases them (`LastingProgress`).

**Tests.** `RetirementRepairTest.itEndsThoughMoversRestart…` and `…aTableThatIsDone…`, which both fail without it.

**Cost.** A read, a row and an erasure in the catalog for each table. The rows stay. So do the checkpoints of a repair that a second retirement replaces.

**What stays, and costs only time.**

- A table whose copies change while it is being read is begun again, since a write must be in the primary before the other copies are filled from that. So one table that never rests keeps the repair from ending, and from the tables of later pages. A move of any other costs nothing.
  `RetirementRepairTest.itEndsThoughATableNeverStopsMoving` is expected to fail: the repair did not end in nine minutes of moves, and took 160 s after the last. No fix was tried.
- One note serves all placements. A note for each would be wrong: a table can bring a write that is not yet spread to a placement that is done.
