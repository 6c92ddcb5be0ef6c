# A short write on stock nodes

**How it showed.** An outside tester gave three stock nodes `commitlog_compression`, which the doctor passed, and filled their disks. A put of 900 KB that could not fit got 200.
The nodes then refused their logs, and once they were told to skip the torn part, the document was gone.

**Cause.** The fault of [0548](0548-a-short-write-was-taken-for-a-whole-one.md). By the bytecode of 5.0.9, three of the commit log's four writers drop the count that a write returns: `CompressedSegment`, `EncryptedSegment` and `DirectIOSegment`.
The default one maps its file; with that the tester's nodes ended and lost nothing. Decant's own nodes patch only the direct writer, and nothing kept an operator from giving them one of the other two.

**Fix.** The doctor fails compression and encryption on any node, and a `commitlog_disk_access_mode` of `direct` or `auto` on a stock one. As with every setting of a stock ring, it is the doctor that refuses: servers do not read a node's settings.
Decant's own node does not start with compression or encryption. To patch those writers would not have been enough, since `CommitLogCheck` cannot read what they write.

**Test.** `RequiredSettingTest.aCommitLogThatIgnoresAShortWrite…` and `CommitLogWriterTest`, which both failed without the fix. The case `by-hand/commit-logs-that-ignore-a-short-write` shows the doctor each setting on a real stock node,
and starts Decant's own with compression. The tester's case now stops at the doctor. No loss was provoked with encryption or direct writes; the tester tried the latter twice, and lost nothing.

**Cost.** A stock ring with one of these settings must change it, and encrypt its disks instead of its log. `auto` is failed even where it would not choose direct writes.
Stock nodes still ignore a short write to an SSTable, which no setting changes.
