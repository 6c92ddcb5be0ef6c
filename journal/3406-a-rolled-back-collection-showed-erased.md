# A rolled-back collection showed `erased`

**Found by** an outside test, with no fault: collect, roll back, move, collect again, and let the oldest copy expire. The first collection went from `neverErased` to `erased`, in some runs with the keys still in a node's log.

**Cause.** The status and the mover each had a rule for "undone". The mover's held only while nothing but older copies was left. The markers had meanwhile gone to a copy that is younger than the move, which its erasure does not cover.

**Fix.** Both ask whether an older copy has joined the live set again. The mover notes that on the board at once, since the orders are pruned.

**Cost.** A collection whose rollback was itself undone is never erased either, as the manual says. Collect again.

**Test.** The story `a-rolled-back-collection-outlasts-the-copy-before-it`, which failed before.
