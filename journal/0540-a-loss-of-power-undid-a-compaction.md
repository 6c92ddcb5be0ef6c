# A loss of power undid a compaction

**How it showed.** Case `power-loss-undoes-compaction`. A purge has all three replicas rewrite a shared file at once. If the site lost its power while they deleted the old file, on XFS,
the 200 documents of a table that nobody had touched were gone from all three. On ext4 three sound disks counted as damaged.

**Cause.** Cassandra 5.0.9's `FileUtils.write` syncs its file while the lines are still in its buffer (CASSANDRA-21673). So each record in the log of a compaction was synced only by the next one,
and the last, `COMMIT`, never. The inputs were deleted on the strength of it, and a start that did not find it deleted the outputs too. A flush has the same log, and deletes the commit log on its strength.

**Fix.** `Patches` loads that class with one call redirected, so that each line is flushed before the sync. Every node does so, those of the catalog too. The routine has one other caller, which writes an SSTable's `TOC.txt`.

Two other ways were rejected. To ignore the logs after a reboot is a guess, and leaves half-written files to be told from damaged ones. To put a copy of the class ahead of the jar would rest on the order of the class path,
and on 800 lines that are not ours. The patch fails the start if the class is loaded already, or the call is gone.

**Test.** `PatchesTest.aFlushAndACompaction…` records every write and sync of two flushes and a compaction, and demands that each file's last write is followed by a sync. Without the patch it names the three logs and the three `TOC.txt`, and no other file.

**Cost.** The same number of syncs, of which the last in each log now has something to write. Cassandra is no longer run wholly as it is released. A ring of stock Cassandra 5.0.9 keeps the fault.

**On real processes.** The case is in `lab/src/test/cases`, and said ok. So is `power-loss`, which cuts the power of whole sites amid writes and moves, on loop devices that forget what was not flushed: it found all of 3,202 writes.
`power-loss-control` plays it with the commit log's sync turned off, and demands that writes are lost. Without root or loop devices all three are skipped.
