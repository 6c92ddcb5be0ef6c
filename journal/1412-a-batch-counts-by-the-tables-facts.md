# A batch counts by the table's facts

**The problem.** [1354](1354-what-a-batchs-own-cancel-broke.md): a batch counted a move as cancelled once the cancel was ordered, though another site might have promoted it and moved on.
Two more faults of that kind were shown in the simulator. A driver that looked only after a move and its cancel were pruned counted it as promoted.
And, as [1360](1360-a-late-cancel-of-a-batch.md) admitted, the cancel had a fresh id, so it outranked an operator's move that had already beaten the batch's.

**Fix.** `MoveOutcome` reads each line's outcome from the first order that was promoted after the move, once every site has confirmed that. Until then the batch stays `cancelling`, and says which site it waits for.
A cancel that was pruned is looked up by its key. The cancel's id lies next to its move's, so whatever outranks the move outranks it too. `batch cancel --wait` now only waits for the batch.

**An option that lost,** by reasoning. `OrderRank.justAbove` gives such a rank already, but an order with that rank is void under any promotion of its move, and a cancel that crosses a promotion is documented to roll it back.

**Tests.** In `BatchTest`, each failing before: `aMoveIsNotCountedAsCancelled…`, `aCancelThatCrossedAPromotion…`, `aCancelLeavesAnOrderThatHadOutrankedItsMove` and `aCancelInACutEndsOnly…`.
The last replaces a test that required the batch to end in the cut.

**Cost.** A cancelled batch does not end while a site is away.
