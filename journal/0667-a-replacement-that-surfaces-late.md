# A replacement that surfaces late

**How it showed.** By reading: the design admitted it (X22). Two movers of one site can disagree on whether a rollback is void. If one confirms it, and the other's replacement fails and surfaces later, the table moved forward again with no new order.

**The cause.** A replacement says "stay where you are", but named the place as it was when it was written.

**The fix.** A replacement is void if the order that it replaces has been promoted to another storage. Its own replacement targets that storage. Every site knows the promotion of a finished rollback, so none confirms the late replacement.

**The test.** `MergeTest.aReplacementThatSurfacesAfterItsRollbackWasPromotedIsVoid`. It was not reproduced on a cluster.

**The cost.** None.
