# The successors of the tests of disks

The old tests are those of commit 3cafaf5e. A name in lower case is a scripted case. *Gone* means that the fault can no longer happen.

## Scripted cases

| old | successor, or why it is gone |
| --- | --- |
| `power-loss`, `power-loss-control` | The same. The control syncs the write-ahead logs every 10 s, through a preloaded library. No folder may be set aside |
| `power-loss-undoes-compaction` | The same name. It cuts the power once each input has been deleted |
| `stalled-disk`, `stalled-disk-ends-node`, `full-disks-recover` | The same. A stalled node may no longer end |
| `catch-up-needs-a-second-disk`, `cut-between-two-sites-fills-the-disks`, `empty-disk-and-slow-clock` | The same, without the steps for hints. The first gets one start, and not three |
| `old-volume-and-run-folder`, `old-volumes-and-no-witness`, `old-volumes-in-a-new-container` | `old-volumes-and-a-witness`, and the same two. There is no `run.dir` |
| `old-commit-logs-and-reboot` | `old-logs-and-reboot` |
| `clock-set-back-hides-damage`, `commit-log-deleted-while-running`, `sstable-deleted-while-running`, `unopened-sstable-is-skipped` | `clock-set-back-hides-damage`, `log-deleted-while-running`, `rows-deleted-while-running`, `unopened-file-is-skipped`, now in CI |
| `held-move-promotes-a-damaged-mirror`, `rollback-to-a-damaged-copy` | The same names, where the only node must say that it is damaged and wait for an operator. Two more cases damage all three replicas, which must come back unasked |
| `kill-after-flush` | The same name. The kill comes between the flush and the deletion of its log |
| `stranger-ends-node-by-cql` | `strangers-at-a-secure-node`, and `strangers-at-a-nodes-ports` without TLS, at both ports |
| `changed-in-a-pause`, `damage-that-reads-meet`, `torn-log-of-an-only-node`, `a-restart-forgets-a-stop` | The same three, and `a-stop-amid-damage`, now in CI |
| `torn-sectors`, `errors-then-power-loss`, `hanging-reads`, `garbled-sectors`, `forgotten-ring`, `commit-log-errors` | The same five, and `write-errors`, by hand as before. The last fails the whole disk, as logs have none of their own, and wants both nodes to say so |
| `a-short-write-on-stock-nodes`, `commit-logs-that-ignore-a-short-write` | Gone with stock nodes and their settings. `short-writes` plays the fault |
| `power-loss-on-stock-nodes`, `stock-recipe-for-an-old-disk`, `stock-recipe-for-an-empty-disk` | Gone with stock nodes |

New are `full-of-its-own-rows`, `unreadable-sector` and `node-started-twice`.

## On real nodes, in `lab`

| old | successor, or why it is gone |
| --- | --- |
| `DamageIT`: three of a Bloom filter, a log that lost a write, and one that lost its end | `noHarmToADeadNodesFilesIsBelieved`, for each kind of file, and `aLogThatIsCutBetweenTwoRecordsIsNotTakenForAShortOne`. The node now starts with nobody to follow |
| an index that goes bad, and an older file's data, under a running node | `RotIT.rowsThatGoBadUnderARunningNodeAreNotBelieved`, `anOlderFilesContentUnderARunningNodeIsNotBelieved` |
| damage that a catch-up meets, and a replica that missed a load | `RotIT.damageThatANeighboursCatchUpMeetsIsNotPassedOnAndEndsNoProcess`, `aReplicaThatMissedAFillDoesNotTakeADamagedFile` |
| a log, or an SSTable, deleted before a kill | `aFileThatIsDeletedJustBeforeAKillIsMissed` |
| a part of the schema lost, and damaged system tables and hints | `RotIT.aNodeStartsWithoutItsOwnFilesAndItsCatalogs` |
| two of an emptied node's schema | Gone: there is no schema. An emptied node that lacks the catalog is not ready, in `StoreWorldTest` |
| a neighbour's files, a neighbour's disk, and a disk swapped during a pull | `ForeignDisksIT`, which also has a neighbour's replica, and a folder of Cassandra's |
| `RestartsIT`: all but three | The same in `RestartsIT`, with "log" for "change log" |
| two old disks that a witness can tell, and two that none can | One test, since nobody tells: each join beside a replica that does not vote covers the other site |
| two old disks that their neighbour finds out in a cut | `twoOldDisksAfterARebootInACutMakeNoQuorumWithAnIntactThird`. The third votes by its proof, and not on an operator's word |
| a catch-up writes no repair history | Gone with Cassandra's repair |
| `CassandraStoreIT`: a ring that lacks a site, and a catalog of another format | `GroupPlannerTest`, `RocksDisksTest.aFolderOfAnotherFormatIsNeitherUsedNorBuiltOn` |
| a missing table, a ring known in part, and a stock catalog's registry | Gone with schemas, gossip and stock nodes |
| `BulkOnNodesIT`: a large table's split and space, a kill amid files, a paused node, and what a replica shows is in its log | `CopiesIT` |
| space beside a neighbour's rows, and a small table that leaves no file | `RocksDisksTest.smallRangesThatShareFilesAreReclaimedAndTheirNeighboursStay`, `SingleReplicaTest.aFillIsNotLoggedUntilAWriteMeetsIt` and `smallTablesShareAFileAndAnUrgentCopyPassesAHold` |
| rows on two source replicas, and changes after a load | Gone with comparisons by recalled digests. The simulator checks what fills and carries promise, on the real store |
| a damaged row, and three of loads on a disk that is nearly full | `GroupMovesTest`: a row with a bad checksum, a nearly full replica, and a full destination. Room is checked for each piece, so there is no estimate to outgrow |
| a purge, and a rewrite, with no room to spare | `full-of-its-own-rows`, whose two tables share files |
| a shard that a node does not hold, and small rows for a caller's quorum | `SingleReplicaTest.onlyAFilledShardServesAndOnlyIntactRowsAreTaken`, `QuorumsTest` |
| first rows that mislead a size | `RocksDisksTest.theFirstRowsOfARangeDoNotMisleadItsSize` |
| a node that builds for others, and a storage's newest row | Gone with builders, and with purges by timestamp |

## The unit tests of `node`

| old | successor, or why it is gone |
| --- | --- |
| `DiskCheckTest`, `CommitLogCheckTest`, `CommitLogProgressTest`, `InventoryTest`, `InventoryKeeperTest`, `WrittenChecksumsTest`, `ChunkChecksumsTest` | `DamagedFilesTest`, `BadSectorsTest`, `DamageIT` and `RotIT`. The inventory and the checksums' own files are gone |
| `DiskContinuityMarkerTest`, `MachineMemoryTest` | The proof, in `DamagedFilesTest` and `DiskContract`. It reads no clock and no file's time |
| `DiskGenerationsTest`, `TestimonyTest`, `ReadGateTest`, `MissingRowsTest` | Gone with witnesses, hints and pulls. `JoiningTest` has the joins |
| `DiskWatchdogTest` | `aWriteThatNeverEndsFailsTheDisk`, `aDiskWhoseWritesAllEndIsNotStalled`, `HungReadsTest`. A stalled replica no longer asks whether a quorum can take its place: it refuses, and never answers wrongly |
| `NodeChangeLogTest`, `ChangeRecorderTest`, `RecentStorageIndexTest` | The log is written in one batch with its rows. `FollowingTest`, `LayoutTest`, and `CopiesIT` amid kills |
| `DigestCacheTest`, `RemoteReplicasTest`, `HintFolderTest`, `PacedWritesTest`, `BatcherTest`, `EnvelopeTest`, `MeteredReadCommandTest` | Gone with recalled digests, pushes, hints and Cassandra's messages |
| `CompactorTest`, `OutputSizeTest`, `DiskSpaceTest` | `RocksDisksTest`, with a random history of writes, ingests, purges and restarts, and `full-of-its-own-rows` |
| `GroupCommitTest`, `StageExecutorTest` | `aReadShowsAWriteWholeAndOnlyOnceItIsCounted`, `aFullDiskRefusesWritesAndLosesNothing`, `stalled-disk-ends-node` |
| `QuorumDeadlineTest` | `QuorumsTest`: terms, and not a deadline, keep a late answer from counting |
| `ReadBudgetTest` | A node no longer coordinates reads. `ListenerBoundsTest` bounds what its answers hold |
| `FenceKeeperTest`, `FenceGapsTest`, `FenceInquiryTest` | `FollowingTest.nothingOfAnotherSiteIsAppliedWhileItMayBeRetired`, and the cases named `…-hears-a-retired-site` |
| `ShortWritesTest`, `NodeMainTest`, `VersionCheckTest` | `short-writes`, `node-started-twice`, and the folder of another format |
| `PortGuardTest`, `PortLogLimitTest`, `SecretAuthenticatorTest` | `ListenerBoundsTest`, `SuspectsTest`, and the two cases of strangers, which also bound the log. An empty secret cannot be configured |
| `BackDoorsTest`, `InternalsTest`, `PatchesTest`, `CommitLogWriterTest`, `SavedRingTest` | Gone: they tested how Cassandra was patched |

`DamagedFilesTest` changed in one way: a lost or damaged `identity` or `CURRENT` must now leave the disk whole, where it had to count as damaged.
