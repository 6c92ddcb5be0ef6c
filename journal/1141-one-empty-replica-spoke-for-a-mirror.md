# One empty replica spoke for a mirror

**This is open.** No fix has been tried yet.

**How it showed.** An outside tester of the fix of [1132](1132-a-refill-forgot-the-loss.md) found it, in the case `one-empty-replica-speaks-for-the-mirror`. A fill loaded 50 documents to two replicas, and the source lost its disk with the catalog. Only the third replica was up when the fill began again. The move was cancelled, and **all 50 were purged**, in 2 of 2 runs and not in the control.

**Cause,** by reading. `ProofStore.mayBeRefill` asks for the mirror's footprint, which is the median of whichever replicas answer. So this is wider than the gap that 1132 admits.

**To try.** Take a mirror for empty only if every replica answers, and has nothing.

**Test.** `StoriesTest.aCancelKeepsAWriteThatAForgottenFill…` is expected to fail, by the same measure. It has one replica with the rows, and not two that are down. The case is not in the project, as it needs rings of two sizes.
