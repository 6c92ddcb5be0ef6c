# A file that was deleted within a compaction's commit was not missed

**How it showed.** By reading (0521). A node is killed while a compaction commits, and has lost one of that compaction's files. It started as intact, and voted without those rows.

**Cause.** The inputs left the inventory before the commit, and the outputs came in after it. In between neither was listed.

**Fix.** One synced line now exchanges them before the commit: from then on the disk must have all the inputs, or all the outputs. The notice that the compaction has ended, or was aborted, lists those that remain.
A start asks this before Cassandra has tidied up by the compaction's log, and again after. So it needs no knowledge of that log, and also catches one that has lost its last record.

To list both sets would have made every kill in a commit count as damage, since the start deletes one of them.

**Tests.** `InventoryKeeperTest.anOutputThatIsDeletedWithinItsCompactionsCommitIsMissed`, `aCompactionThatIsAbortedInItsCommit…`, and `InventoryTest.aCommitNeedsAllItsInputs…`.

**Cost.** A new kind of word in `inventory`, which earlier releases pass over. One more patched class. A compaction syncs the inventory twice, and no longer once for each input.
