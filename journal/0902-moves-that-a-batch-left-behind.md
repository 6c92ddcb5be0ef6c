# Moves that a batch left behind

**How it showed.** `BatchTest.aPausedBatchOfAnEarlierVersionThatLostItsLinesLeavesNoMovePaused`, which was expected to fail. A batch of 555dafc lost its lines with its site's catalog. It ended with them refused, and its moves stayed paused for ever.

**Cause.** Only the batch's lines led to its moves. But each move names its batch.

**Fix.** The check of [0726](0726-a-cancel-that-was-lost-with-its-site.md) now holds for every batch that has ended, not only a cancelled one. The mover of a move that is not promoted cancels it, which is what the batch reports.
One that is promoted, and has the batch's pause on it, is resumed. The plan can then be applied under a new name.

The lines themselves cannot come back: 555dafc stored them in one site only.

**Test.** That one. It now also asks that no table has moved. `aBatchThatLostItsLinesLeavesNoPromotedMovePaused` shows the resume.

**Cost.** Such a batch's running moves are cancelled too, where they used to go on unreported. Each mover keeps the names of the batches that have ended.
