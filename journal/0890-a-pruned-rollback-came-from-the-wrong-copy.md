# A pruned rollback came from the wrong copy

**How it showed.** In `ExpiryTest.aRollbackThatIsPrunedStillSaysWhereItCameFrom`, after [0801](0801-rollbacks-back-and-forth-piled-up.md). Once it was pruned, every second rollback of a series said that it had gone from a copy to the same one.
A cancel goes back to where its move came from, so by the code a cancel of such a rollback aimed at the wrong copy: it was refused, or answered as already done while the table was on the other.

**Cause.** A move's source is the primary below its rank. That was sound while everything below a pruned order was pruned too. Idle rollbacks go from between other orders.

**Fix.** An order that is missing below the top one says itself where it came from, as all pruned orders did before (`StatusReporter.from`).

**Test.** That test, which fails without the fix. **Cost.** None.
