# The simulator runs only the real store

**Problem.** The simulator had two stores: a model of Cassandra, and the real nodes. Of 215 stories, 79 ran only on the model, and most safeguards of servers and movers had been shown to be needed only there.

**What the port showed.** Played on real nodes, many stories passed and tested nothing.
- A purged shard says "not here", where the model said "no such row". A stale server then fails, and no promise breaks. Such stories now retain the old copy, and write a newer row.
- A write that reaches two replicas crosses to the other sites all the same. `skimped` therefore strands nothing, and stories stop the streams with `wire`. One line of the catalog can no longer be lost while later ones cross.
- `forget-facts` did nothing if the site had any line that others lacked. Stories passed so. It now strikes, or ends the story.

Each rule had its own copy of the classes, which filled the JVM's code cache and stopped its compiler. One copy now serves all rules.

## Stories that are gone

All others still run, under their names but for two in which "sweep" became "carry". Those that used the model's commands tell the same situation with real faults.

| old story | successor, or why its fault cannot happen |
| --- | --- |
| a-bulk-load-misses-rows, a-row-comes-by-a-file | a-replica-misses-the-load, a-write-falls-between-a-load-and-its-verification, a-load-meets-a-failed-write |
| a-cancel-does-not-ask-what-its-primary-lost-before, a-cancel-gathers-after-its-primary-lost-a-disk, a-cancel-waits-for-one-of-two-nodes, sites-that-kept-their-disks-purge-without-a-replica | No purge waits for a node: a-fill-begins-beside-a-dead-replica, a-cancel-does-without-one-node-of-a-shared-ring, a-move-is-purged-beside-dead-nodes |
| a-catch-up-took-what-a-dead-node-had-loaded, a-mirror-has-what-a-dead-replica-had, a-full-mirrors-one-replica-has-the-last-copy, a-replica-dies-after-its-site-has-vouched, a-replica-dies-while-the-mirrors-is-away, two-sites-each-do-without-a-node, a-refill-forgets-the-loss-of-one-replica | Nobody vouches or gathers, as each replica hands over: one-replica-of-a-mirror-has-what-a-dead-one-had, a-cancel-meets-a-mirror-with-new-disks, a-copy-arrives-behind-the-carry |
| a-write-outlives-its-sites-disks-on-a-stock-ring, a-site-loses-its-disks-after-it-has-vouched, a-site-forgets-that-it-has-served-a-table, a-paused-mover-notes-no-later-disks | No disks are noted: a-write-outlives-its-sites-disks |
| a-site-serves-no-table-that-it-could-forget | a-forgotten-table-is-moved, which catches its rule |
| a-primary-is-put-back-under-an-unused-mirror | a-half-filled-mirror-is-the-only-copy |
| a-sweep-waits-for-room | a-cancel-for-room-needs-none, and `GroupMovesTest` on a full destination |
| change-logs-are-lost, change-logs-are-lost-after-a-move, change-logs-fall-silent, the-logs-are-lost-in-a-move | Logs are synced with their rows: a-replica-returns-after-the-logs-were-trimmed, a-site-loses-power-before-a-barrier, a-move-waits-for-writes-on-their-way |
| a-key-cannot-be-settled, a-write-is-still-on-its-way | `SettlingTest`, a-move-carries-a-stranded-write |
| pages-too-large | A page ends at its size, and never fails for it. A fifth of the seeds have pages of a few rows |
| a-creation-crosses-without-the-deletion | Streams keep their order, and we found no way to script it. `ExpiryTest` writes such facts directly, in its two tests of a table that is retained without a deletion |
| a-mirror-without-logs-is-emptied, a-promotion-without-logs-leaves-a-dead-source, a-repair-ends-between-two-sweeps-without-logs, a-held-move-on-groups-loses-its-source, two-creations-race-on-groups, a-mirror-of-a-fresh-write-is-emptied, a-retired-sites-write-is-in-one-live-copy-at-a-cancel and -at-a-promote | Twins of stories that stay: a-held-mirror-is-emptied-in-every-site, a-held-move-loses-its-source, a-repair-ends-between-two-carries, two-creations-race, a-mirror-is-emptied-after-its-fill, a-retired-sites-write-is-in-a-live-mirror-alone and -source-alone |

## Answers that changed

| story | now |
| --- | --- |
| a-mirror-is-emptied-between-two-comparisons, a-move-is-released-while-its-mirror-is-down, a-deleted-tables-mirror-has-the-only-copy | A live shard that has lost all its disks is refused until a mover has filled it. The read is then right |
| a-deleted-table-cannot-be-read-for-a-while | A dead mirror does not stop the export |
| a-lost-site-is-retired | The retired site never hears of the promotion |
| two-creations-race | It waits a second, in which the server opens the rival's storage |
| a-write-arrives-after-the-purge | The sealed shard refuses the write, and the server repeats it in the new primary |
| a-row-rots | It no longer asks for the event `corrupt-row` |
| a-move-overtakes-a-repair, a-write-arrives-after-the-comparison, a-write-comes-after-the-other-sites-carry | The move waits for a stream that is stopped, where Cassandra's pushed past it |
| those that waited three days, or an hour twice | They wait 40 minutes, which outlasts every erasure and retention in them |

## Tests

| old test | successor, or why its fault cannot happen |
| --- | --- |
| `AgreementTest`, `DeadSiteTest`, `RetirementRepairTest` | `AgreementTest`. It passes the cases that were expected to fail: all clocks ahead, slewed, or set right while nothing runs. A site without movers now holds the age back, and is named. Setbacks, cursors and full repairs are gone. A retired site's write on one replica: the stories a-retirement-spreads-the-last-writes and a-repair-after-a-retirement-* |
| `RequestedRepairTest` | The same name. No table is read, so a backlog stands for a long reading. It found that a repair failed after an hour behind a backlog that was shrinking |
| `MissedPurgeTest` | The same name, with the case that was expected to fail. The second purge and stock rings are gone |
| `SettlingTest` | The same name, without what was about hints, pushes and change logs. The backlog's flag is in `RequestedRepairTest` |
| `RollbackTest` | `GroupMovesTest.aRollbackCarriesEachChangedKeyOnceAndInFewCalls` |
| `OldCopiesTest` | The same, without its pages that fail |
| `UnnamedPlacementTest`, five tests of builders in `PlacementTest`, `FirstDisksTest`, `StoreTest`, `SimulatedStoreTest` | No file names placements, and builders, first disks and the model are gone. `SimulatedNodesTest` and `SimulatedPortsTest` hold the real nodes to the ports' contracts |
| `CatchUpSimulationTest` | The stories of joins, and the seeds' old and empty disks. A machine that is resumed with its memory is an assumption, and keeps its test in `AssumptionsTest`, as does a target that gets old disks at the switch. The witnesses that found such a machine out are gone |
| The variations in `StoriesTest` | Stories of their own: a-promotion-is-forgotten-and-its-destination-dies, a-catalog-with-empty-disks-hides-no-server, a-new-primary-is-emptied-at-the-moment-of-the-switch, a-deleted-table-is-exported-though-its-mirror-is-dead, a-creation-that-found-its-table-is-repeated-in-another-site, and those above. The one that ran without `settle-before-switch` is dropped, as it played code that no process runs |
| `FirstTokenRestartsTest.aCatalogThatIsLostInEverySiteStillRefusesIt`, which was expected to fail | Such a catalog does not start until it is founded again |
| Two tests that pause a process at a call, in `BatchTest` and `DocumentWritesTest` | They aim at the very write that they are about, since on real nodes its other calls time out in the pause. Their assertions are the same |
| `TokenRunsTest` | It lets late writes land and waits one minute, where it waited twelve. `TokensTest` steps a clock by 31 days, where it waited |
| The model's faults and checks | Lost hints and change logs are gone. Dead, full and replaced nodes are in `NodeFaults`. `RepairClaims` is `AgreementClaims`, and `PurgeChecker` is part of `RecoveryChecks`, with no grace |

## Safeguards that no story could catch

| rule | decision |
| --- | --- |
| `stand-in-for-retired` | Deleted. A barrier that a retirement cuts short begins anew, and late carries bring the rest. It also cost every later move a step |
| `settle-before-purge` | Deleted. Each storage's owner is on record, and a replica is purged of a storage whether or not its site knew the order |
| `look-again` | The code stays, and is no longer called a safeguard. Each step loads the facts anew, and later carries make up for an earlier one. Two stories and 150 seeds broke nothing without it |
| `halve-pages`, `storage-names-ring` | No longer safeguards. Pages do not fail for their size, and a storage names its groups |
