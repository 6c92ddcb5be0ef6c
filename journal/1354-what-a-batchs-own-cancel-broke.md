# What a batch's own cancel broke

Outside testers attacked [1360](1360-a-late-cancel-of-a-batch.md), and found three faults. None loses a document.

**A repeated cancel undid a later move.** Found by reading, and shown in the simulator. An operator's cancel was answered with the batch's, and left no order of its own. Another site's next move outranked that, and the repeat then rolled the table back.
Now an operator's cancel writes its own order, unless the batch's has reached `mirroring`. `BatchTest.aCancelThatFoundItsBatchsCancel…` failed before. It costs one more order.

**`move rollback` exited 0 and did nothing,** once on real processes, when the latest move was the replacement of a void cancel. The command took that for its own earlier run.
It now refuses, and asks for the move's id. `ExitCodesTest.aReplacementIsNotTaken…` failed before.

**A batch counted a cancel that was never done,** once on real processes: `by-hand/batch-counts-a-cancel-that-is-never-done`. In a cut, one site promoted a batch's move and ordered the next, while another cancelled the batch. The next move wins, as it should, but the batch had ended by then.
`batch cancel --wait` now exits 1 if more of its moves took effect than it counts as promoted. `ExitCodesTest.aBatchsCancelIsNotDoneUntil…` failed before. It looks only at each table's latest move, so two further moves hide it.
A later tester showed that it is also hidden by each line that was in place already, or was promoted and then rolled back, as only totals are compared. The API does not give an item's own stage.

**The count itself stays wrong.** `BatchTest.aMoveIsNotCountedAsCancelled…` is expected to fail. No count that is made in a cut can be right, so the batch would have to stay `cancelling` until every site has done each cancel. That was not tried.
