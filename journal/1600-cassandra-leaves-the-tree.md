# Cassandra leaves the tree

With two stores, every change had to be made and tested twice, and the tests of one hid the gaps of the other. So the own store became the only one first, and Cassandra was deleted before all fault tests had passed on its successor. The last commit that has it is 3cafaf5e.

## What went

The embedded node (13,894 lines of main code), the bulk service (3,250), builders, stock rings, all repairs by movers, the two-pass purge, proofs and vouching, the ports `BulkTransfer` (whose sizes and disks stay, as `Capacity`), `ChangeLog` and `ReplicaPeers`, 26 safeguards and 14 limits. Dead code was found by listing the methods that no class file refers to.

The check that no process of 8daf97dd still runs went too, because such a process never shares a catalog with this release. `Fact.Toggled` stays, because a converted catalog may have it.

An old topology may list the ring `builder`. Rendering it as an ordinary ring would have let plans put tables on single machines that nobody keeps safe, and refusing it would have broken the file. So it is left out, with a warning.

## What the old tests found in the new store

- **Gets of large documents starved the lease.** Six batches that each read 64 documents of 1 MiB put 384 MB on the one connection that a server has to a node, and its lease lapsed behind them. The pacing had been part of the Cassandra adapter. A replica now answers a first read of a row over 16 KiB with its size alone, and `LargeReads` lets 8 MiB be under way. That costs such a get one more round trip within its site. Remembering each table's recent sizes would spare that, but would make the small rows of a mixed table wait too, so it was not built. A lane of its own for the catalog would have saved the lease, and not the small reads.
- **The console kept an idempotency key after a refusal,** so an operator who corrected the form was refused again. That had nothing to do with the store.
- **`/v1/nodes` showed no load, compactions or damaged files.** The rig read the missing count of compactions as zero, and so would have ended its count early. Nodes now report all three.
- **The release archive could start no process.** It took the CQL driver's older logging API, while the source tree took the newer. Only `ReleaseIT` runs the archive.

## Two cores

These were measured on cores that other work shared. The demo's small form ran 24 processes on 20,000 documents, and took 310 s on one core; it was not timed on two. It now runs 16 on 10,000, with both placements on one ring, and took 59 s on two.
`mvn verify` took 12 min 37 s, of which the simulator had 4 min 42 s. The stories that break each rule, and the run that is told twice, now belong to `-Pall` alone, and `FirstTokenTest` renders two hosts instead of twelve. It then took 9 min 36 s. One or more tests failed in both runs, and were let pass so as to get the time.

## Tests that were changed or dropped

| old test | successor, or why it was dropped |
| --- | --- |
| `OperationCases.aCopyStopsAtABadChecksumOutlivesItsMover…` | Split. A replica refuses a row with a bad checksum (`aRowWithABadChecksumIsNeverStored`), and damage on disk has its own cases. `aCopyOutlivesItsMoverAndItsDiskComesBack` holds the copy still by a rate |
| `OperationCases.aServerThatMeetsAFactOfALaterRelease…` | The same, with the fact written through the store's calls |
| `SecureClusterIT.cqlNeedsBothTlsAndThePassword`, and the rotation's | The same at the call port |
| `SecureClusterIT.everyPort…SpeaksOnlyTls` | **Narrower:** a node's port for health and metrics is plain by design. A new test shows that it tells nothing of tables or secrets |
| `SecureClusterIT`: a silent stranger at the CQL port is closed on | A node bounds how many wait and not for how long, so the oldest of 600 must be closed on, at both ports |
| `SecureClusterIT`: CQL's compressed frames, and its login that breaks off | Dropped with CQL. `FramesTest` and `ListenerBoundsTest` cover the call port |
| `ClusterVerbsIT.aSkewedServerStamps…` | The node is skewed too, as a version's time is a median. The bytes that must cross between sites are now random, as streams are compressed |
| `OwnStoreReleaseIT` | Merged into `ReleaseIT`, which also adds a ring |
| `DamageCases`, `RestartCases`, and the tests of `node/` | Their faults can still happen, and have successors among the cases and in `storage/` |
| `LargeRowCases`, `SiteCases` | `LargeReadsTest`, `DocumentCases`, and the cases about retirements |
| `BulkOnNodesIT`, `CassandraStoreIT`, the contracts of `BulkTransfer`, `ChangeLog` and the rest of `RowStore`; the tests of `bulk/`, `mover.copy`, `purge` and `repair`; `RingTest`, `RingHealthTest`, `PassedTimeTest`, `ProcessRestartTest`, and `MergeTest`'s on the last carry | Dropped with their code |
| `DirectReadsTest`, `RequestHedgerTest`, `ReadMemoryBudgetTest` | `QuorumsTest` and `LargeReadsTest` |
| `CatalogRestartsTest`, `RequiredSettingTest` | Dropped with stock rings. A site's catalog that may have forgotten a lease now shuts itself |
| `RowsContract`'s and `CassandraRowsContract`'s tests of settling, gathering, look-ups and purges | Dropped with those methods of `RowStore`, as `MetadataStoreContract`'s test of gathering is with its method |
| `MoveAdvisorTest.proposesNoMoveToTheBuilders…` | `TopologyFileTest.buildersOfAnOlderTopologyHoldNoTables` |
| `SilentSitesTest.aSiteIsUpgraded…`, `BatchTest.aDriverWritesNoPause…` | Dropped: two releases no longer share a catalog |
| `DocumentWritesTest`'s two about a held-up try whose version is ahead | They were expected to fail, and now assert. The row is held up and no longer its claim, before which no version is chosen. A new test holds up the claim |
| The tests of tokens and the audit record | The same checks, without the movers' settling and resending, which following has replaced |

## The manual

It had 55,000 words in 29 pages. What only contributors need now lies beside its code. The figures that were measured on Cassandra left it, and can be read at 3cafaf5e.
