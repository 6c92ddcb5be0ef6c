# A cancel that was lost with its site

**How it showed.** A variant of case `paused-batch-outlives-its-site`, in the simulator. A batch's last report got out of its site, and the cancels of its moves did not.
Once the site was retired the batch was `cancelled`, and its moves were still under way.

**Cause.** A batch that has ended has no driver, and only a queued move looked at its batch.

**Fix.** A move that is not promoted takes no step once its batch is cancelled. If the batch has ended too, the move's home asks every site for the table's facts, and cancels it again.

**Test.** `BatchTest.aBatchThatIsShownAsCancelledLeavesNoMoveWhoseCancelWasLostWithItsSite`.

**Cost.** Each mover keeps the cancelled batches of its last scan in memory.
