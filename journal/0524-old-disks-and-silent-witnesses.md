# A site on old disks answered while the others were silent

**How it showed.** Cases `old-volumes-mounted-in-a-lag` and `old-disks-and-reboot-in-a-lag`. All three nodes of a site came back on old disks while the sites lagged by 30 s. They caught up from each other,
answered 404 for 200 documents that the other site had, and went on doing so after the lag.

**Causes.** A disk whose marker was behind that in `run.dir` was only "unproven", though that proves it old. And an unproven node took 10 s of silence from its witnesses for "not old".

**Fix.** The first is now damaged. For the second, the choice of 0100 is reversed: an unproven node beside one that is behind too waits for its witnesses in the other sites, however long. Its log says so, and `control go-on` ends the wait.

| whose word is enough | verdict |
| --- | --- |
| any one far witness (not built) | it may have been down, or its site cut off, from the copy until now. It then says "not old" in good faith |
| none: pull from every other site (not built) | sound, but each loss of power costs eleven full repairs a node, and any one dead node anywhere keeps the site down |
| **most of the witnesses in each other site that shares data** | a site that took writes had most of its nodes up. One with no memory of the node counts only when all have answered |

Three smaller holes were closed with it. A disk that a witness finds old now starts again as damaged, since one from a clean stop had already resumed its change log. A witness that answers late is still believed.
And the generation takes one step at each start, since a node acknowledges writes while it catches up.

**Tests.** The simulation's witnesses can now be out of reach, and without the wait it breaks the promise (`CatchUpSimulationTest`, `WITNESSES_ARE_SILENT`). `TestimonyTest`. On real nodes, `RestartCases.threeOldDisksAfterARebootInACutWaitForTheOtherSite` and `anOldDiskFromACleanStopBeginsANewChangeLog`.

Four tests demanded the old behaviour, and were replaced:

| was | is |
| --- | --- |
| `RestartCases.aSiteThatLosesPowerWhileCutOffComesBackByItself` | `…ComesBackByItselfOnceItHearsAnother` and `…ComesBackInTheCutOnAnOperatorsWord`, which both also demand the wait |
| the same in `CatchUpSimulationTest` | `…ComesBackByItselfOnceItHearsAnother` |
| `RestartCases.twoOldDisksAfterARebootAreFoundOutByTheirNeighbourInACut` | the same, but the third node is told to go on, and the two must say that they were found out |
| `DiskContinuityMarkerTest.aDiskRolledBackBeneathTheFileSystemIsNotIntact` | `…IsDamaged` |

**Cost.** Availability. A site in which two of three replicas reboot stays down while it is cut off, *or while any other site is down and not retired*, until an operator tells it to go on.
