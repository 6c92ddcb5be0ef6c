# Moves that stood still blocked their batch (K43)

**Found by** a review. A batch orders 2,048 small moves at once, and keeps 48 large ones queued. If those waited, for a dead ring or only for an operator to promote them, no later line was ever ordered.

**Fix.** Once no move of one size has advanced for two minutes, they all take up no room until they do. The driver looks at those in turns, a window's worth in each round, unless all have to hear a pause or a cancel.

**An option that lost,** by reasoning: passing over each large move that has been queued for 45 s. Large moves queue for hours in a healthy batch, which would then order all its lines.

My first try waited only 45 s. `aDriverThatWakesSteersTheMovesThatAnotherHasOrdered` failed, as it counts on a window that holds for a minute.

**Cost.** In a cut or a hold, a batch orders about 64 small and 48 large moves more every two minutes, which wait in the movers' queues. A large move that still advances keeps stuck ones in the window until it ends.

**Tests.** `BatchTest.movesThatStandStillDoNotHoldUpTheRest` and `largeMovesThatQueueForADeadRingDoNotHoldUpAnother` both failed before.
