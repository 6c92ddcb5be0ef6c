# A repeated creation was refused once its placement was removed

**How it showed.** An outside tester of the operator's tools ran a restore again after its placement had been drained and removed. It exited with `unknown-placement`, so an unfinished one could never have gone on.

**Cause.** A creation resolved its placement before it looked up its idempotency key.

**Fix.** It looks up the key first. A creation with a version floor then learns that the table exists, also before the placement counts: a restore tells its attempts apart by that answer.
Moves, deletions and batches already looked for a repeat first.

**Test.** `PlacementTest.aCreationAndAMoveAreRepeated…` and `aCreationThatWasSentElsewhereIsRepeated`, which fail without the fix. **Cost.** None.
