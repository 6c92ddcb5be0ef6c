# A kill after the clock was set back counted as damage

**How it showed.** By reading. Once a node's clock had been set back, its own older files had change times later than its last beat. Every restart then found the disk damaged, until the clock had caught up.
No answer was wrong, but each cost a catch-up, and two of them in a cut kept a site down.

**Fix.** The time in the marker never goes back, and begins at the latest change on the disk. Meanwhile change times show nothing, which costs no proof: that is the inventory's (0521).

**Test.** `DiskContinuityMarkerTest.aKillAfterTheClockWasSetBackIsNoDamage`.

**What is left.** A node that is killed while the marker's thread has been kept waiting for over 50 ms, and that made or deleted a file in that time, still catches up in vain.
