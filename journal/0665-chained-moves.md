# Chained moves freed no copy

**How it showed.** Case `many-retained-moves-end-a-node`. While each move came within the last one's `retain`, no copy was purged and no fact pruned. The facts grew with the square of the moves, until reading them ended a node.

**The cause.** Old copies were given up only after the latest move's own retention, and facts were pruned only when nothing was spared. Nothing bounded the list of spared copies that each order carries.

**The fix.** A promoted move that still retains is followed by an expiry as soon as any older copy is over. Operators see only the move: it stays `promoted`, and shows the steps of the expiry that gives up its own old copy.
After each expiry the orders below the oldest retained copy are pruned, with their baselines and proofs. Those between retained copies stay, since a move's `from` is read off the order below it.
A table has at most 64 copies that are not purged, and a further move gets `409 too-many-copies`. A cancel or rollback is never refused for that.

**The tests.** The story `each-move-comes-within-the-last-retention`, and `ExpiryTest.aTableThatAlwaysRetainsACopyKeepsFewCopiesAndFacts` and `aTableHasOnlySoManyCopies`.

**The cost.** The 64th move of one table within its retention is refused. In an upgrade, a server of 555dafc shows a move that an expiry follows as `superseded`.
