# A late pause under an expiry

**How it showed.** In the simulator. A batch's pause landed on a move that the batch had let go of. The move stayed paused, and its old copy was never purged.

**Cause.** The batch lifts such a pause from the table's top order. Since [0665](0665-chained-moves.md) that may be an expiry which follows the move.

**Fix.** It looks at the latest move, as operators see it. It does so too while it waits for the other sites' promotions, where a paused late order would hold it up.

**Test.** `BatchTest.aLatePauseIsLiftedFromAMoveThatAnExpiryFollows`.

**Cost.** None.
