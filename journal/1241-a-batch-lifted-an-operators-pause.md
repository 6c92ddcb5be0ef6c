# A batch lifted an operator's pause

**How it showed.** An outside tester found it, with no fault, in the case `batch-lifts-a-pause`. An operator paused a batch's move just after its promotion, to keep the rollback open. The batch resumed it, and the old copy was purged.
To pause and resume the batch also lifted a pause that had been made by hand before.

**Cause.** The batch resumed any promoted move that was paused, and its own count of toggles outranked any that was made by hand.

**Fix.** A batch lifts only a pause of its own. Its other wishes keep a pause by hand, as a count just above their own.

**Tests.** `BatchTest.aPauseByHand…`, two that failed before.

**Cost.** None. To pause a move that its batch has already paused still changes nothing, so that one goes on with the batch.
