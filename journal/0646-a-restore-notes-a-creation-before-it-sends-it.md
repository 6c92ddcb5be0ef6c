# A restore notes a creation before it sends it

**How it showed.** `restore-stopped-while-creating`: a restore that was killed between a table's creation and its note took that table for somebody else's, for good.

**Cause.** It knew its tables by a storage's id, which it learnt only from the answer. So a move during a restore made it fail too.

**Fix.** It notes an idempotency key first, and creates the table with it. Later it repeats the creation to learn whether a table is its own: with a version floor, a creation is refused for
any table that its key did not make. That also closes the gap in which somebody else could create the name first. A table may now be moved while it is restored.

**Test.** `RestoreIT.aRestoreThatStoppedAsItSentItsCreation…` cuts the progress back to that note, after a move.

**Cost.** A restore that an earlier release began cannot be resumed: its tables are refused as in use. Keys are remembered for 90 days after a table's first move.
