# The successors, read side by side

Each test that reached into Cassandra needs a successor that is as strict. [1740](1740-the-promises-checked-from-outside.md) checked most of them only against the tables of 1600, 1660, 1681 and 1700.
So someone who wrote none of them read the tests of 8daf97dd beside today's. The last section says where only names were compared.

**Two faults that 8daf97dd survived had lost their tests, and the store had both.** Each is fixed in 1c8a0a9b.

| old test | what its new successor, in `MisplacedBytesTest`, found |
| --- | --- |
| `MachineMemoryTest` | An old data folder that came back with a copy of its proof from `/dev/shm`, within one boot, was taken for whole. It would have voted without its later writes |
| `ChunkChecksumsTest`, `DiskCheckTest` | The scrubber checked a file only against itself, and so passed one that had another file's content. Reads of it did fail |

## Laxer, and strengthened

The store passed all of these.

| old test | what its successor lacked | now |
| --- | --- | --- |
| `simulated-read-outlives-a-replaced-node` (outside), and its twin in `StoreTest` | No table named a successor | Two tests in `QuorumsTest` |
| `CassandraStoreIT`'s contracts of rows and lines | They ran only on simulated nodes | `RealNodesIT` |
| `FenceKeeperTest` | No write was on its way to the disk as the fence fell | `LostSiteTest`. Four of its six seeds fail if the fence does not wait |
| `RetirementRepairTest`'s deletion and revocation; `DeadSiteTest`'s gaps | Stories had only a document on one replica, and no log was trimmed beside a dead site | `LostSiteTest` |
| `ChunkChecksumsTest`, `WrittenChecksumsTest` | No block at another offset, no ingested file, and no file that changes while it is staged | `MisplacedBytesTest`, which also flips bytes of the proof |
| `CommitLogCheckTest` | Six flipped bytes for every byte, and one way to tear a write for all | Two tests in `DamagedFilesTest` |
| `rollback-to-a-damaged-copy` | It read every key before the expiry, and a read can mend the copy | Half of the keys are first read after the purge |
| The story `ten-minutes-of-lag` | Two rows for five | Five |

## As strict, or stricter

| old tests | verdict |
| --- | --- |
| Outside: `a-fence-splits-the-other-side`, `clock-set-back-hides-damage`, `commit-log-` and `sstable-deleted-while-running`, `unopened-sstable-is-skipped`, `woken-mover-undoes-a-retirement`, `missed-purge-is-never-made-up`, `paused-batch-runs-on-in-other-sites`, `purged-table-comes-back-as-retained`, `long-repair-fails-at-a-short-cut` | The same faults, limits and verdicts. The last has a patience of six minutes for an hour, and outlasts it |
| Outside: `kill-after-flush`, `rebooted-builder-blocks-a-retirement`, `stranger-ends-node-by-cql` | Stricter: no margin on the agreed time, the node must also return, and it must also serve |
| Outside: `power-loss-undoes-compaction` | Deletions are no longer slowed, but one harmed replica now fails it, where three were needed |
| Outside: `lost-deletion-hides-retained-table`, `move-after-a-lost-site-drops-its-writes`, `nobody-finishes-a-lost-sites-copy` | The same steps and verdicts. Streams keep their order, so no fact overtakes another as it did |
| The project's other scripted cases, by their differences | The same limits. Those of stalled disks, power, torn logs and a second disk are stricter |
| `DamageCases`, `RestartCases`, `BulkOnNodesIT`, `ChangeLogCases`, `NodeMainTest`, `ShortWritesTest`, `VersionCheckTest`, the rest of `integrity/`, `catchup/` and `ports/` | As 1681 says. Those of damage are stricter, as the node starts with nobody to follow |
| `SettlingTest`, `MissedPurgeTest`, `RequestedRepairTest` | The same limits, or shorter ones |
| The stories that kept their names | 60 have the same steps. 57 have real faults for the model's, and the same answers but for those of 1700 and below |

## Narrower, because the product is

| what | where it is stated |
| --- | --- |
| After two lost disks or a retirement, a write on one silent replica is not read until that is heard. Three stories and two cases now expect it missing meanwhile | The guarantees and the changelog |
| A damaged node that is its ring's only one waits for an operator, where it used to start without the rows. `held-move-promotes-a-damaged-mirror` has a twin with three nodes and no operator | 1681 |
| A shard that has lost all its disks is refused until a mover has filled it | 1700 |
| A fence waits out the lease of a node whose disk hangs, and not its disk. What that node stores later is like a row on a silent replica | The protocol's page |

## Dropped, as the fault can no longer happen

| tests | why |
| --- | --- |
| `plans-put-tables-on-builders`, `LoadPlanTest`, and five of `PlacementTest` | There are no builders |
| The cases on stock nodes or their settings, `CatalogRestartsTest`, `RequiredSettingTest`, `SecretAuthenticatorTest` | There are no stock rings, and no CQL login |
| `BackDoorsTest`, `InternalsTest`, `PatchesTest`, `CommitLogWriterTest`, `SavedRingTest`, `EnvelopeTest`, `MeteredReadCommandTest`, `RingTest`, `RingHealthTest`, `FenceMarkersTest`, and the tests of schemas | Nothing patches Cassandra, and there is no gossip, token or schema |
| `ReadGateTest`, `HintFolderTest`, `RemoteReplicasTest`, `PacedWritesTest`, `BatcherTest`, `MissingRowsTest`, `NodeLogCursorTest`, `SetbackDetectorTest`, `PassedTimeTest` | There are no hints, pushes, pulls of files or setbacks. Streams are bounded by credit, in the scenarios `backlog` and `rush` |
| `InventoryTest`, `InventoryKeeperTest`, `DiskGenerationsTest`, `TestimonyTest`, `FirstDisksTest` | The MANIFEST lists the files, and terms have replaced witnesses |
| `ChangeRecorderTest`, `NodeChangeLogTest`, `RecentStorageIndexTest`, `DigestCacheTest` | A log entry is synced in one batch with its row, and no digest is cached |
| `KeyCopierTest`, `RangeCopierTest`, `StorageEraserTest`, `UnnamedPlacementTest`, `ProcessRestartTest` | No mover reads rows, no file names placements, and no process restarts in place |
| `OldServerStopTest`, the three cases of 1620, and the tests of data from before 8daf97dd | Releases on Cassandra share no catalog or folder with this one |
| The stories that 1700 lists | Nobody gathers, vouches or notes disks |

## Compared only by the names of their methods

These test the inside of mechanisms that are gone or were rebuilt: the unit tests of `bulk/`, `cassandra/` and the mover's copiers, the node's tests of its change log, compaction, fences, reads and patches, `CatchUpSimulationTest`, and the old `AgreementTest`.
We read the bodies of those whose fault seemed still possible, and of the dropped stories only the heads.
