# A late cancel of a batch

**How it showed.** An outside tester paused a mover while it cancelled a batch's moves. Another ended the batch, with 76 moves counted as promoted, and an operator moved half of those tables on.
When the first woke, 17 tables went back to where they had been before the batch, and in a second run 40. No document was lost.

**Cause.** The driver used the operator's cancel, which looks again and becomes a rollback of whatever it finds. And a cancel that was held up after that look
could not be told from an operator's, which may cross a promotion. It had the number of the table's next move, so clocks decided between those two. [0601](0601-a-driver-that-wakes.md) had missed this write.

**Fix.** A batch has a cancel of its own, `MoveCommands.cancelForBatch`, which is marked by its idempotency key.

- It is written only if, on its own look, the move is the table's latest and is not promoted.
- It has its move's number, so whatever follows the move outranks it, by any clock.
- It is void if its site has confirmed the promotion. A batch counts no move as promoted before that, and no site confirms an overtaken promotion for a batch's sake under such a cancel.
- The driver counts a move as cancelled by a look after the write. If that shows a promotion, it waits until the cancel has either taken the table back or been replaced. Otherwise it needs no other site, as before.

An operator's cancel now draws its id before its look, as a move does. The driver's pauses need nothing: they name one move, and are ranked by the batch's count.

**Tests.** In `BatchTest`: `aLateCancelLeavesAMoveThatItsBatchCountsAsPromoted`, `aLateCancelUndoesNoLaterMove`, `aLateCancelLeavesTheRollbackToOperators` and `anOperatorsCancelThatIsHeldUpInItsLookUndoesNoLaterMove` failed before.
`aCancelThatRacesAPromotionIsCountedAsItEnds` and `aCancelEndsInACutAndItsCountStaysTrue` guard the counts.

**Cost.** A batch's cancel takes one more round, and one more write for each move. One that has crossed a promotion waits for every site.
After a void cancel the table's latest move is the replacement, which copies nothing; the promoted move keeps its old copy and can still be rolled back.
Movers of earlier versions take a batch's cancel for an operator's. An order whose writer had not heard of the move still races the cancel by clocks.
