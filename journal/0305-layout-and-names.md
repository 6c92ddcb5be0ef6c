# The protocol stands alone, and names say what things do

**Problem.** A review of the first release found the safety protocol readable, and hard to find. It was about 2,800 of `core/`'s 11,000 lines, and 12 of its 28 files used the optional parts:
usage, the repair's trail, the pace, histograms. Most classes had a metaphor for a name (`Carpool`, `Crate`, `Desk`, `Sheet`), and 57 names were shared by several classes. By the time of the split `core/` had 13,604 lines.

## Layout

Only the last option was built. The others were judged, not measured.

| option | |
| --- | --- |
| keep `core/`, and list the protocol's files on its package page | Nothing would stop the next tie to an optional part |
| a module for all that safety touches, copying and repair included | That is most of `core/` again, since copying is bound up with its pacing |
| **three modules: `protocol`, `mover` and `operations`** | The compiler keeps the protocol from the rest. It calls out through a few interfaces: `Copier`, `StoragePurger`, `FactRecorder` and `RequestListener` |

`ArchitectureTest` also fixes the order of the packages inside these three and `server`, and fails if two classes on the server's side share a name.

**The target was under 4,500 lines, and it was missed.** At the split `protocol/` had about 5,200 lines, of which about 4,000 are neither imports nor blank.
Nor is it all that safety rests on. That a copy covers its whole range, that facts are pruned late enough, the repair's cursors and a node's judgement of its disk are outside it.
[Its package page](../protocol/src/main/java/dev/decant/protocol/package-info.java) lists them.

## Names

The classes were moved and renamed by a script, in one commit (93d479b), so that work in progress had to cross only once. Variables and comments followed.
A name is now two or three plain words that a Cassandra engineer could guess. We gave two readers who had not seen the code 30 names each, drawn at random, with their modules.
They guessed 25 and 26, against a target of 27. After the first we renamed its misses and about 40 other names of one word, and after the second three of its four. The client's `Table` was taken for a handle, and stays.

One of them then read the README and the protocol module, and explained rightly why a ghost promotion and a paused server are harmless. What they stumbled on was mended: the safeguards had no descriptions, the argument about ghosts was
two lines, and `flush` meant two things. They also noticed that a lease needs one of a machine's two clocks to count a suspension, which the port's contract now says.

Three things keep their old names:

- **What is stored**, since a new name would be a new format. [The formats](../protocol/FORMATS.md#stored-names) lists those.
- **The field `newsAgeSeconds`** of `GET /v1/status`, as clients read it. The metric beside it is now `decant_site_report_age_seconds`.
- **The pacing classes** (`Governor`, `Pace`, `Convoy`, `Breaks`), which are to be replaced.

| in older journal files | now |
| --- | --- |
| agenda | the index of open orders |
| bulletin, roster | invalidation log, server registry |
| crew | a site's movers, `MoverMembership` |
| doorbell, news | wake-up, notification |
| lap | sample |
| ledger, shelf, sheet, line | metadata store, group, partition, row |
| life | incarnation |
| pulse | a node's continuity marker; a server's health report |
| span, stretch | range, chunk |
| trail, alarm, urgent round | gone: see [0280](0280-repair-what-changed.md) |
| trial, programme | a scenario's run, its runner |
| wave, crowd | batched catalog calls, and the delay that gathers them |
| witness, mileage | a peer that remembers a disk's generation, and that generation |

The packages `core/catalog`, `changes`, `documents`, `lease`, `port`, `row` and `catchup` went to `protocol/`, with `core/flow` as `support`. `core/move` was split between `protocol/move` and `mover/schedule`.
`core/copy` and `repair` went to `mover/`, and `core/plan`, `batch`, `tables` and `role` to `operations/`. A few classes of each went elsewhere. `cluster/rig` is now `cluster/faults`, and `server/watch` is `server/monitoring`.

| old package | old name → new name |
| --- | --- |
| `bulk` | `Comparison` → `DigestComparison`, `Holders` → `ShardOwners`, `Layout` → `RangeOwnership`, `Nodes` → `NodeConnections`, `Reach` → `ChunkPlan`, `Replicas` → `ReplicaReader`, `Ring` → `RingTopology`, `Spans` → `RangeLists`, `BulkRing` → `BulkRingConfig` |
| `bulk/wire` | `Access` → `RpcCredentials`, `Address` → `RpcAddress`, `Codec` → `RpcCodec`, `Connection` → `RpcConnection`, `Dialer` → `RpcClient`, `Listener` → `RpcServer`, `Parcel` → `ReusableBuffer`, `Threads` → `RpcThreads` |
| `cassandra` | `CqlLedger` → `CqlMetadataStore`, `CqlRows` → `CqlRowStore`, `Hedging` → `RequestHedger`, `Keyspace` → `KeyspaceClient`, `Pace` → `StatementProfile`, `Placement` → `PlacementConfig`, `Ring` → `RingSession`, `Rule` → `RequiredSetting`, `Scans` → `CqlPageReader`, `Sessions` → `DriverSettings`, `Shard` → `PartitionKey`, `SharedReads` → `ReadCoalescer`, `SharedWrites` → `WriteCoalescer`, `SheetReads` → `MetadataReadCoalescer`, `Store` → `CassandraStore`, `Wiring` → `DriverNetwork`, `Finding` → `DoctorFinding`, `ReadRoom` → `ReadMemoryBudget`, `ReadSize` → `ReadRefusals` |
| `cli/terminal` | `Gauge` → `ProgressBar` |
| `cli/verb` | `Tally` → `DocumentCounter`, `Change` → `ChangeSession`, `Watch` → `ProgressWatcher`, `Limit` → `LimitOption` |
| `client` | `Rotation` → `ServerRotation`, `Trust` → `TrustedCertificates`, `Wire` → `HttpSender` |
| `cluster` | `Blueprint` → `LocalClusterFiles`, `Child` → `ChildProcess`, `Folder` → `ClusterFolder`, `Machine` → `MachineResources`, `Member` → `ClusterProcess`, `Probe` → `ReadinessProbe`, `Seating` → `AddressAssignment`, `Shape` → `ClusterShape`, `Sizing` → `HeapSizing`, `Startup` → `ClusterStarter` |
| `cluster/deploy` | `Rendering` → `DeploymentWriter` |
| `cluster/layout` | `Authority` → `CertificateAuthority`, `Launch` → `LaunchOptions` |
| `cluster/rig` | `Lane` → `DelayedStream`, `Link` → `WanProxy`, `Rig` → `FaultHooks`, `RiggedService` → `FaultInjectedService`, `Switchboard` → `FaultSwitches`, `Wiring` → `ConnectionInterceptor` |
| `core` | `Refusal` → `RequestRefused` |
| `core/batch` | `Batch` → `MoveBatch`, `BatchBook` → `BatchStore`, `Batches` → `BatchCommands`, `Driver` → `BatchDriver`, `Drivers` → `BatchScheduler`, `Errands` → `BatchItemExecutor`, `Item` → `BatchItem`, `Reckoning` → `BatchProgress`, `Review` → `PlanValidator`, `BadPlan` → `InvalidPlan` |
| `core/catalog` | `Life` → `TableIncarnation`, `Standing` → `OrderState`, `Facts` → `TableFacts`, `View` → `TableView`, `Rank` → `OrderRank`, `Tally` → `CopyTotals`, `Books` → `CatalogAccess`, `Clerk` → `FactWriter`, `History` → `OrderArchive`, `Indexes` → `CatalogIndexes`, `News` → `MoverNotifications` |
| `core/changes` | `Marks` → `LogMarks` |
| `core/copy` | `Pass` → `RangePass`, `Crew` → `MoverMembership`, `Passes` → `PassRunner`, `Walker` → `RangeCopier` |
| `core/documents` | `Guard` → `LeaseGuard` |
| `core/flow` | `Gate` → `ConcurrencyLimiter`, `Routine` → `PeriodicTask`, `Sheets` → `MetadataReads`, `Wire` → `RecordCodec`, `PageSize` → `AdaptivePageSize`, `Crowd` → `BatchingDelay`, `Waves` → `BatchingMetadataStore` |
| `core/lease` | `Bulletin` → `InvalidationLog`, `Roster` → `ServerRegistry`, `Runs` → `HeartbeatTable`, `Lease` → `ServerLease`, `Handshake` → `InvalidationHandshake`, `Latencies` → `LatencyHistogram`, `Stopwatch` → `RequestTimer` |
| `core/move` | `Action` → `NextAction`, `Planner` → `MoveStateMachine`, `Steps` → `StepExecutor`, `Mirror` → `MirrorSynchronizer`, `Baselines` → `BaselineStore`, `Announcer` → `ViewChangeAnnouncer`, `Destinations` → `DestinationProbe`, `Turn` → `MoveTask`, `Purger` → `StoragePurger`, `Mover` → `MoveScheduler`, `Turns` → `MoveReconciler`, `Job` → `TableJob`, `Lookout` → `WorkDiscovery`, `Overseer` → `StepWatchdog`, `Notes` → `WaitReasons`, `Admission` → `AdmissionQueue`, `Door` → `MoveStartLimiter`, `Purge` → `TwoPassPurger` |
| `core/plan` | `Placements` → `PlacementRegistry`, `RateCap` → `OperatorRateCap`, `Gauge` → `StorageSizer`, `Space` → `DiskBudget`, `Spelling` → `HumanUnits`, `Adviser` → `MoveAdvisor`, `Forecast` → `DurationEstimate`, `Plan` → `MovePlan`, `Plans` → `PlanCommands`, `Proposal` → `PlanProposal`, `Survey` → `ClusterSurvey`, `Surveyor` → `ClusterSurveyor`, `Usage` → `TableUsage` |
| `core/port` | `Ledger` → `MetadataStore`, `Sheet` → `MetadataPartition`, `Line` → `MetadataRow`, `Rows` → `RowStore`, `Bulk` → `BulkTransfer`, `Doorbell` → `WakeupChannel`, `Loop` → `ProtocolLoop`, `Witness` → `EventListener` |
| `core/repair` | `Agreement` → `RepairWatermark`, `SheetRepair` → `MetadataRepair`, `Repairs` → `RepairRequests`, `RequestedRepairs` → `RequestedRepairRunner`, `LogReader` → `NodeLogCursor`, `TableWalk` → `RepairTableIterator` |
| `core/row` | `Span` → `HashRange`, `Page` → `RowPage` |
| `core/tables` | `Desk` → `TableCommandQueue`, `Listing` → `ResultPage`, `Moves` → `MoveCommands`, `Tables` → `TableCommands`, `Statuses` → `StatusReporter` |
| `lab/check` | `KeyStory` → `KeyChecker`, `Strand` → `KeyHistory`, `Timeline` → `TimelineChecker`, `Primaries` → `PrimaryChecker` |
| `lab/demo` | `Story` → `DemoScript`, `Narrator` → `DemoPrinter` |
| `lab/faults` | `Programme` → `ScenarioRunner`, `Reckoning` → `FinalChecks`, `Stage` → `FaultCluster`, `Subject` → `ScenarioTable`, `Trial` → `ScenarioRun`, `Form` → `ScenarioLength`, `Leftovers` → `UnpurgedRows` |
| `lab/faults/scenario` | `Sleepers` → `PausedProcesses`, `Movers` → `MoverPauses` |
| `lab/history` | `Cast` → `HistoryHeader` |
| `lab/load` | `Persist` → `RetryingCalls`, `Reviews` → `ReviewDocuments` |
| `node` | `Daemon` → `EmbeddedCassandra`, `Peers` → `PeerRequests`, `Preparation` → `StartupProperties`, `Compatibility` → `VersionCheck`, `SparePatience` → `SpeculationDelay`, `SpareReads` → `SpeculativeReads` |
| `node/bulk` | `Background` → `IdlePriorityExecutor`, `Carpool` → `LoadCoalescer`, `Courier` → `SSTableReplicator`, `Courtesy` → `CpuYielder`, `Crate` → `StagedSSTable`, `Disks` → `DataDisks`, `Drip` → `PacedFileWriter`, `Feed` → `SourceRowStream`, `GentleScanner` → `ThrottledScanner`, `GentleWriter` → `ThrottledFlushWriter`, `Inventory` → `SSTableContents`, `Linux` → `LinuxCalls`, `Loader` → `SSTableLoader`, `LogSegments` → `CommitLogSmoother`, `PatientCompaction` → `DeferredCompaction`, `Reclaimer` → `SpaceReclaimer`, `Scans` → `LocalScanner`, `Shredder` → `GradualFileDeleter`, `Site` → `LocalRingView`, `Trickle` → `IoThrottle`, `Footprints` → `StorageSizes`, `FileCollector` → `SSTableGarbageCollector`, `RoomGossip` → `FreeSpaceGossip` |
| `node/catchup` | `Disk` → `DiskState`, `Logbook` → `DiskGenerations`, `Pull` → `OneWayRepair`, `Pulse` → `DiskContinuityMarker`, `Witnesses` → `StaleDiskDetector`, `Echo` → `EchoQuery` |
| `node/hints` | `HintFlow` → `HintRateController` |
| `os` | `Restart` → `ProcessRestart` |
| `server` | `Daemon` → `ServerProcess`, `Duty` → `ProcessRole`, `Mover` → `MoverProcess`, `Parts` → `SharedComponents`, `Surroundings` → `ProcessEnvironment` |
| `server/api` | `Answer` → `DocumentJsonWriter`, `Inputs` → `InputValidation`, `Listings` → `PrefixListings`, `Op` → `BatchOp`, `Waves` → `BatchOpExecutor` |
| `server/http` | `Budget` → `ResourceBudget`, `Call` → `ApiCall`, `Capacity` → `RequestAdmission`, `Connection` → `ClientConnection`, `Exchange` → `HttpExchange`, `Gate` → `Authorizer`, `Listener` → `HttpListener`, `Target` → `RequestTarget`, `Unsupported` → `UnsupportedInputCheck` |
| `server/port` | `Keyspaces` → `PlacementKeyspaces`, `LoggingWitness` → `LoggingEventListener`, `UdpDoorbell` → `UdpWakeupChannel` |
| `server/watch` | `Pulse` → `ProcessHealth`, `Traffic` → `RequestMetrics` |
| `sim/check` | `Ending` → `RecoveryChecks`, `Graveyard` → `PurgeChecker`, `Auditor` → `InvariantChecker` |
| `sim/machine` | `Dice` → `SeededRandom`, `Doorbells` → `SimulatedWakeups`, `Timeline` → `EventQueue` |
| `sim/run` | `Ambush` → `TargetedFaults`, `Planners` → `BatchOperators` |
| `sim/store` | `Weather` → `FaultRates`, `Fate` → `CallOutcome`, `Saboteur` → `FaultInjector`, `SimulatedLedger` → `SimulatedMetadataStore`, `SimulatedRows` → `SimulatedRowStore` |
| `sim/story` | `Stage` → `StoryWorld`, `Words` → `StoryCommand` |
