# Compactions took a disk's last byte

**Found by** an outside test. Clients filled three disks of 400 MiB with documents of 50 KB. Compactions then ran them down to nothing, replicas closed on two nodes at once, and reads failed.

**Causes.** Databases were halted one after another. The first halt could wait for a thread that another's compaction kept until the disk was full. And RocksDB looks for an abort only about once in 1,024 keys: a compaction of such documents read 68 MiB after its abort.

**Fix.** All are halted together. What the running ones would still write counts as taken, up to 64 MiB for each database, and they take turns while there is no such room for all. A voter on a small disk leaves that much free.

**Cost.** A node that holds under 3 GB refuses writes up to 59 MiB earlier. On a disk below 2 GB, a fill that is larger than planned can reach that point.

**Tests.** `by-hand/compaction-takes-the-last-byte`, which failed before. `RocksDisksTest`, `CompactionTurnsTest` and `SingleReplicaTest` have a test for each part.

**Open.** Documents that average over 64 KB go further than 64 MiB (`RocksDisksTest.soDoesOneOfVeryLargeRows`, expected to fail). Counting all of it would keep a disk that is full of overwritten documents from ever compacting. Only closing a database stops its compaction at once.
