# The rollback of a cancel retained nothing

**Found by** a review ([3416](3416-costs-runs-and-leads.md)). A cancel crossed its move's promotion, was promoted, and was rolled back. The table was where the move had wanted it, but the old copy was not retained.

**Cause.** A rollback takes the `retain` of the order that it undoes, and a cancel's is 0.

**Fix.** For a cancel it takes that of the last other order with the same target.

**Cost.** None.

**Test.** `FollowedPromotionsTest.theRollbackOfACancel…` failed before.
