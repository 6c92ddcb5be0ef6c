# Attacking the proof of a node's disk

A reviewer who wrote none of 0520 to 0530 read them and their code, and tried variants of their cases.

**What broke, and is fixed.** A ring's only node refused to start (0760). Old volumes voted while no witness knew better (0761). Old commit logs passed for a loss of power (0762).
An inventory that was deleted under a running node passed for whole (0763).

Two races were found by reading, and neither was seen to happen:

- A node deleted a left-over `go-on` only after it had joined the ring, so an order given during its start was lost. It now does so first. `twoOldDisks…ByTheirNeighbourInACut` gives its order at such a time, and would have hung.
- `threeOldDisksAfterARebootInACut…` watched the node whose copy is the earlier. The later copy may have seen that node get further, and it then waits as a damaged one, with other words in its log. The test now watches the other.

**What held.** By reading: the order of listing and deleting files, a start that ends halfway, a late witness, a false `--founding`, and the rows that a pull leaves out.

**A kill that counts as damage.** The folders and markers of 20 nodes were sampled 39,000 times in 90 s, at a load of 160 on 32 cores. The marker was over 50 ms late in 2% of the samples.
A kill would have counted as damage in 12 of them, or 0.03%, apart from 75 on a disk that a test seemed to be damaging. That costs a catch-up and no answer, and was left: more slack would blind the check of the change log and of `system`.
`bad-disks` demands that bystanders do not catch up, but kills none of them while it watches.

## The tests that were replaced

| test | verdict |
| --- | --- |
| `aSiteThatLosesPowerWhileCutOffComesBackByItself`, now `…OnceItHearsAnother` and `…OnAnOperatorsWord` | as strict: each still reads every row from the first answer on. But no test of real nodes showed that the wait *lasts*. `threeOldDisks…` now demands 20 s of it |
| its namesake in `CatchUpSimulationTest` | stricter: five minutes shut, then open |
| `twoOldDisksAfterARebootAreFoundOutByTheirNeighbourInACut` | stricter: both nodes must be found out. The third's return by itself is what was given up |
| `aDiskRolledBackBeneathTheFileSystemIsNotIntact`, now `…IsDamaged` | stricter |
| `RealStore.reboot`, which also deletes the inventory's note | stricter: it takes evidence away |

## Open

| wrong answer | test, expected to fail | what a fix would take |
| --- | --- | --- |
| a machine that is resumed from a snapshot with its memory votes without its later writes | `CatchUpSimulationTest.aMachineThatIsResumed…`, on the model only | witnesses could tell within a tick, by a counter that no clock raises. To close that tick too, a node must prove itself on each new connection. Not built |
| data and `run.dir` put back in a new container, while no witness knows better | case `old-volumes-in-a-new-container` | see 0761 |
| two old disks and a reboot, where no witness has seen them get further | `CatchUpSimulationTest.twoOldDisksThatNoWitness…` | nothing tells them from a loss of power, so every such loss would need a pull from all other sites (0524) |

These were not attacked, and have no test: an index that changes while it is written, a file deleted in the milliseconds of a compaction's commit, and a `Data.db` that is replaced with its times kept.
