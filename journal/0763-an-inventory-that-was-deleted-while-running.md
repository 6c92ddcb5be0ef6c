# An inventory that was deleted or put back under a running node passed for whole

**How it showed.** By reading. The node's next change made a new file of one line, or added a line to the old copy. That line had a good checksum and the latest number, so the list counted as current.
The files that it had forgotten could then go unnoticed, as before 0521.

**Fix.** A node that finds the file gone writes the whole list again. A start demands that the lines' numbers have no gap.

**Tests.** `DiskCheckTest.anInventoryThatIsDeletedUnderARunningNodeForgetsNothing` and `norDoesOneThatIsPutBack…`.

**Cost.** None to speak of.
