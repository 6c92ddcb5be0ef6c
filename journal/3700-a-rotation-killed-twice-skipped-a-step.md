# A rotation that was killed twice skipped a step

**Found by** a review of [3410](3410-an-interrupted-rotation-skipped-a-step.md).

**Cause.** The run that finished a step rendered twice, and the first render noted the step as done. After a kill in the second, the next run took another step.

**Fix.** Such a run renders once.

**Cost.** None.

**Test.** `WrongFolderTest.aRotationThatFinishesAnEarlierOneCannotFailOnceItsStepCountsAsRendered`, which failed before.
