# A long repair failed at a short cut

**How it showed.** `long-repair-fails-at-a-short-cut`: a repair that had made steady progress for 70 minutes failed at a cut of 30 s.

**Cause.** It gave up at a failure if nothing had succeeded for an hour, and only a whole table counted as a success.

**Fix.** Each checkpoint that moves on counts as progress, and the hour runs from the first failure since the last progress, so an operator's hold does not use it up either.
A table's first chunk does not count, since every try repeats it.

**Test.** `RequestedRepairTest.itOutlastsShortCutsWhileItGetsOnInOneLargeTable`. `itFailsIfItNeverGetsPastTheFirstPage` shows that a repair which is stuck still ends.
