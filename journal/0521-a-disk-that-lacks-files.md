# A disk that lacked files counted as intact

**How it showed.** Cases `commit-log-deleted-while-running`, `sstable-deleted-while-running` and `clock-set-back-hides-damage`. A node lost its commit log or its SSTables, started as intact,
and made a quorum with a replica that had missed the same writes. All 200 acknowledged documents were 404.

**Cause.** The check looked only at files that were there. A deletion showed only in a folder's change time, if that was later than the node's last beat: not if the node ran on, or the clock had been set back.

**Fix.** The disk has an `inventory` of what it must hold: the SSTables of Decant's tables and of the schema, and the commit log's segments. A listed file that is gone makes the disk damaged, which also begins a new change log.

- An SSTable is listed after its transaction has committed, and before the commit log that it replaces is deleted. A segment is listed before its first write is acknowledged.
- An SSTable is struck off *before* the transaction that replaces it commits. The notice that a compaction has ended comes too late: Cassandra has by then begun to delete the inputs, and a kill would count as damage.
- Each change is one synced line with a checksum, so a loss of power can tear only the last. Its number is also kept in `run.dir`, which shows an inventory that is itself old or gone.
- A segment that vanishes under a running node has lost nothing yet, so the node flushes.

The change times are still looked at, as a further sign of damage. The checksums' folder could not serve as the list: it is not synced, and lags behind a compaction.

**Tests.** `InventoryTest`, `InventoryKeeperTest`, `DiskCheckTest.aListedFileThatIsGone…`, and on real nodes `DamageCases.aCommitLogThatIsDeletedBeforeAKillIsMissed` and `anSSTableThatIsDeletedBeforeAKillIsMissed`.

**Cost.** One sync for each flush, load and compaction, one for each of a compaction's inputs, and three for each segment of 32 MiB, two of them in the path of its first write. A disk of the last release has no inventory, and is taken as it is found.
One that goes back to that release and forward again has a stale one, and catches up once. For a ring's only node, see 0760.

**What is left.** For the milliseconds of a compaction's commit, neither its inputs nor its outputs are listed. A file that is deleted after a kill just then shows only by its folder's change time.
