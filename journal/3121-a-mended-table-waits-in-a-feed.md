# A mended table waits in a feed

**Found by** an outside test, and left by [2841](2841-an-unreadable-table-held-up-a-feed.md). **It is open.**

Two tables of one group had a dead mirror, and one's move was cancelled. The feed gave that table's new changes, but its earlier one only when the other table was mended too. The acknowledged one then came again. None was skipped.

**The cause.** A detour has one position for all the storages that it has passed over. A fix needs one for each.

**Test.** `FeedsTest.aMendedTableDoesNotWaitForAnotherOfItsGroup` is expected to fail.
