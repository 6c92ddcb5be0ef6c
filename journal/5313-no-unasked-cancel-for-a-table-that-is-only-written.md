# No unasked cancel for a table that is only written

**Found by** an outside test.

**How it showed.** A held move's destination died, and all 391 writes of two minutes failed. With a reader beside them, it was cancelled after 34 s.

**Cause.** A mirror is given up only for a table in use. A write counted as a use in its second half, and the first had already failed.

**Fix.** A first half that fails counts too.

**Cost.** None. No write counts twice.

**Test.** `BadObjectsTest.aMirrorWhoseBucketIsAwayIsGivenUpUnasked`, with writes alone.
