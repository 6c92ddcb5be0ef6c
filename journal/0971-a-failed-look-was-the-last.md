# A failed look at a removed placement was the last

**How it showed.** By reading, and then in `MissedPurgeTest.aFailedLookAtARemovedPlacementIsNotTheLast`. The ring was down when a look at a purged storage was due. Rows that came later stayed on its disks.

**Cause.** Such a ring may be gone for good, so the failure was passed over, and the filing of the next look with it.

**Fix.** Only the look may fail. The next is filed, after twice as long as ever.

**Test.** That one, which fails without the fix. **Cost.** A ring that is gone keeps its rows in `graves`, and each fails 15 times in its first year.
