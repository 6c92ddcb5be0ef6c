# A second order for one request

**How it showed.** In the simulator, as [0601](0601-a-driver-that-wakes.md) admitted. A batch's driver, with its clock ahead, was paused just before it wrote an order. Its successor moved the table.
The late order outranked that move, and moved the table once more. A server that is paused while its client repeats a move's `Idempotency-Key` elsewhere writes the same kind of order.

**Cause.** Two orders for one request were ranked by clocks, like any two.

**Fix.** An order is void if one below it has the same key and has been promoted. It is replaced like a rollback that came too late, so the table stays where it is.
The key then gives the order that was promoted, so a batch counts its line as promoted.

**Test.** `BatchTest.aLateOrderMovesNoTableAgainWhileItsBatchRuns`, before and after every site has confirmed the promotion.

**Cost.** The table's latest move is then the replacement, which copies nothing. If the first order is not promoted yet, the second still takes over from it, and the table moves once.
