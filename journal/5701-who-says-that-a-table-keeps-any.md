# How an operator keeps a table without a home

**The problem.** A storage says only that it has no home, and not whether that was asked for. An operator must be able to say so while earlier programs run, and must never be told that it holds if a mover then gives the table a home.

**Options.** None was measured; they differ in what they promise.

- *A new fact of the table.* Earlier releases would answer 503 for the table, so it could not be written while the level is held.
- *A row in a partition of its own, after which the operator reads the level from every site.* That was the first design. A call that is refused as too late leaves its row, and its repeat cannot tell that from one which came in time. It would need a second stage, and would refuse for all 70,000 tables from the moment of the rise.
- *A row of each side, for each table.* The operator writes `kept` and a mover `taken`, and each then reads both from every site. At least one sees the other. This was chosen. It needs no level, and a late call still holds if no mover has come to that table.

Each side looks first, and does not write if it has plainly lost. Otherwise a late call would stop a mover that repeats its step, and a mover would make an operator's repeat fail. If both write, the operator is refused and the table keeps `any` all the same, which is what was asked. `set-home TABLE SITE` ends that.

A cluster that began at level 4 or later has none of these rows, since every table there without a home was asked for. In an older one, a table that 0.7.0 created with `any` cannot be told from one of 0.6.0, so it needs the operator's word too.

**Tests.** The stories `an-old-table-keeps-the-home-any`, `an-old-cluster-makes-a-table-with-the-home-any`, `keeping-the-home-any-comes-too-late` and `keeping-the-home-any-overtakes-a-mover`.
