# A lost race took the version floor

**How it showed.** In a review of [0641](0641-a-restored-table-has-a-version-floor.md). Another site creates the same name with the same shape as a restore does, and its order ranks higher.
The restore goes on, as the table is the same. Its own order is pruned as soon as its unused storage is purged, and the floor goes with it. The backup can then replace writes again.

**Cause.** Only orders that were given after the restore's repeat its floor, and the winner was given beside it.

**Fix.** Nothing is pruned below an order that lacks the table's floor. The next move repeats the floor, and prunes as usual.

**Test.** `MergeTest.aRestoresCreationThatLostARace…`.

**Cost.** Such a table keeps the facts of one more order until its next move.
