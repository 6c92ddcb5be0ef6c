# A loss of power on stock nodes

**How it showed.** An outside tester of the clients noticed that `docs/storage.md` admits it, and the known issues did not. In the new case `by-hand/power-loss-on-stock-nodes`, three stock nodes on XFS lost their power as a compaction deleted its inputs, and 200 of 200 documents were gone.

**Cause.** Stock Cassandra does not sync the last record of a compaction's log. Decant's own nodes patch that (`docs/cassandra-internals.md` at 8daf97dd). It is inside a process that Decant does not run, and no statement reaches it, so it stays open.

**What an operator can do.** With `chattr -R +S` on the data folders, the file system syncs that record as it is written. The case does so with `SYNC=1`, and in one run lost nothing. In an earlier one a node refused its torn commit log, and the case, which then waited for all three, gave no verdict.
The doctor cannot see that attribute. What it costs flushes and compactions was not measured.
