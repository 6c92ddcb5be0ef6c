# A rolled-back collection showed `erased`

**Found by** an outside test, with no fault: collect, roll back, move, collect again, and let the oldest copy expire. The first collection went from `neverErased` to `erased`, in some runs with the keys still in a node's log.

**Cause.** The status and the mover each had a rule for "undone". The mover's held only while nothing but older copies was left. The markers had meanwhile gone to a copy that is younger than the move, which its erasure does not cover.

**Fix.** Both ask whether an older copy has joined the live set again. The order that goes back notes that on the board, in its own step, since the orders are pruned.

**What failed.** An outside test broke the first fix twice. It left the note to the erasures' next round, which could come after the pruning. And it noted "kept", which ended an earlier collection's erasure too. That is now noted only if the table returns to the undone copy.

**Cost.** A collection whose rollback was itself undone is never erased either, as the manual says. Collect again.

**Tests.** The stories `a-rolled-back-collection-outlasts-the-copy-before-it`, `a-later-rollback-ends-no-earlier-erasure` and `an-undone-collection-is-noted-before-it-is-pruned`, which each failed before.
