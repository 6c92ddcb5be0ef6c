# A retention that began anew with every move

**How it showed.** A variant of case `many-retained-moves-end-a-node`, in the simulator. One move of a chain was followed by the next before every site had confirmed its promotion.
Its old copy stayed for as long as the chain went on, and no fact above it could be pruned.

**Cause.** A site times a retention from its own confirmation of the promotion, and gives none once a later order has followed. It then timed from the table's latest order, which each move renewed.

**Fix.** It times from the first later promotion that it has confirmed. That too comes after the move's own, so the retention is no shorter than was asked.

**Test.** `ExpiryTest.aChainOfMovesFreesTheOldCopyOfOneThatWasFollowedAtOnce`.

**Cost.** None.
