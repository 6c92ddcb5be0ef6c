# Attacking batches and facts

A reviewer who wrote none of it went through 0600 to 0609 and 0660 to 0667, and above all through the places where they meet.

**What broke,** and is fixed: [0720](0720-a-retained-table-drops-out-of-the-directory.md), [0721](0721-a-second-order-for-one-request.md), [0722](0722-a-late-pause-under-an-expiry.md),
[0723](0723-a-retention-that-began-anew-with-every-move.md), [0724](0724-two-more-ways-onto-the-builders.md), [0725](0725-keys-that-were-taken-and-ignored.md) and [0726](0726-a-cancel-that-was-lost-with-its-site.md).

**What held.** 600 seeds with batches in every run, their lines with retentions, and more deletions and pauses: none failed, in 6,832 expiries and 14,667 prunes. That was before 0726.
By reading alone: a rollback that meets an expiry, late cancels of pruned moves, a deletion that is repeated or paused, purges that go on aside, and the stamps of turns, reports and holds.

**What stays open.** Each has a test that is expected to fail. None loses a write by itself.

| what | test | why it stays |
| --- | --- | --- |
| A server that is paused through a placement's removal still puts a table there | `PlacementTest.aServerThatIsPausedThroughARemovalPutsNoTableThere` | A mover cannot tell that table from one that raced a refused removal, which may have writes |
| A move to the builders that 555dafc ordered goes on | `PlacementTest.aMoveToTheBuildersThatAnEarlierVersionOrderedIsStopped` | It ends like a table that was there already, and is drained like one |
| A table that 555dafc pruned is listed as retained, and is empty, if its facts come back | `ExpiryTest.aTableThatAnEarlierVersionPrunedDoesNotComeBackAsRetained` | Its facts are those of a table whose deletion was lost |
| A batch that 555dafc stored and that loses its lines leaves its paused moves paused | `BatchTest.aPausedBatchOfAnEarlierVersionThatLostItsLinesLeavesNoMovePaused` | No site knows its tables any more. The batch says so |
| A batch waits for a later move that followed one of its own before every site had confirmed that | `BatchTest.endsThoughALaterMoveOfItsTableIsPaused` | Nothing else shows that every server has switched |
| A hold that no process outlives is served once more, if clocks are wrong | `BatchTest.aHoldThatNoProcessOutlivedStaysOver` | Nobody has measured the time |
| Rollbacks back and forth keep every order until the last retention is over | `ExpiryTest.rollbacksBackAndForthKeepFewFacts` | Only a purge answers for the orders below it. The facts grow in step with the rollbacks |

**The changed tests.** All are as strict as before. `ExpiryTest` makes the same moves through one method. The simulator's third list of retentions and its holds only add to
what is drawn, though fewer runs now retain nothing. `lostDeletionRetain` of 3 s is new, and lets the check of purges apply to such tables. Two new tests of `PacerTest` state less than those that
[0608](0608-holds-in-the-simulator-and-tests-of-fairness.md) compares them with, as it says; they replace nothing that 555dafc had. All of these run on simulated time, so a busy machine cannot fail them.
