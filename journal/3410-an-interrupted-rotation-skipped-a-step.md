# An interrupted rotation skipped a step

**Found by** a review. `deploy rotate` counts its step and then renders. Killed between the two and run again, it took a second step, and processes two steps apart refuse each other.

**Fix.** Each whole render notes its step in `secrets/`. A rotation that finds a later one there only renders it.

**Cost.** None.

**Test.** `WrongFolderTest.aRotationThatWasCutShortIsFinishedAndSkipsNoStep`, which failed before.
