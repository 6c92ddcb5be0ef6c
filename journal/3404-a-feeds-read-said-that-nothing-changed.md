# A feed's read said that nothing changed

**Found by** an outside test. `feed read` acknowledged 1,000 changes, its token expired, and it exited with 3. A job that drops such a run's output never gets those changes.

**Cause.** Imports and restores turn a refusal into a failure once they have changed something. This command did not.

**Fix.** It does now, at no cost.

**Test.** `ExitCodesTest.aFeedsReadIsRefusedOnlyUntilItHasAcknowledged`, which failed without it.
