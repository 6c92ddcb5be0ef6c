# A batch lifted an operator's pause

**How it showed.** An outside tester found it, with no fault, in the case `batch-lifts-a-pause`. An operator paused a batch's move just after its promotion, to keep the rollback open. The batch resumed it, and the old copy was purged.
To pause and resume the batch also lifted a pause that had been made by hand before.

**Cause.** The batch resumed any promoted move that was paused, and its own count of toggles outranked any that was made by hand.

**Fix.** A batch lifts only a pause of its own. Its other wishes keep a pause by hand, as a count just above their own.

**Tests.** `BatchTest.aPauseByHand…`, two that failed before.

**Cost.** None.

**Still open.** A batch keeps only a pause that its own site has seen. Another tester paused a move in the west during a cut, and paused and resumed its batch in the east. After the healing the move was not paused: the batch's 8192 outranks the west's 1.
And to pause a move that its batch has already paused writes nothing, so that one goes on with the batch. `BatchTest` has a test for each, expected to fail.

All counts are kept, so a pause could be derived from the hand's and the batch's apart. That was weighed, and not built:

- 555dafc leaves the same counts, 1, 4097 and 8192, for a move that it shows as running. An upgrade would pause such moves, and until its end old movers would drive a move that new servers show as paused.
- 4098 is both a batch that lifts its own pause and an operator who resumes the move.

A sound fix needs a fact of its own for a pause by hand, which [one release must read before the next writes it](../docs/formats.md).
