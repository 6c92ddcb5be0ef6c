# A batch's cancel was said to be done too soon

**How it showed.** An outside tester found it, as the other direction of [0604](0604-a-batch-is-done-in-every-site.md). With a site cut off, `batch cancel --wait` exited 0. The table still needed its destination, and gave 503 when that was switched off.

**Cause.** A batch is `cancelled` once it has ordered its cancels, and the command waited only for that.

**Fix.** The command then waits, for each move that the batch ordered, until its table's latest order is promoted in every site, or a later move has been swept everywhere. One `--timeout` covers it all.
The batch's own state is unchanged, so that a batch still ends in a cut. An HTTP client must look at the tables itself.

**Tests.** `ExitCodesTest.aBatchsCancelIsNotDoneUntil…`, and the tester's case `by-hand/batch-cancelled-before-any-site`, which fails on the old code.

**Cost.** The command reads the list of all moves once, and waits out a cut.
