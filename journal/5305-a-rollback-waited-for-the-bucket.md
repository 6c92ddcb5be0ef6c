# A rollback waited for the bucket

**Found by** an outside test, and by a review.

**How it showed.** After one write to an archived table, a rollback to its whole old copy stayed in `created` for as long as that key's object could not be read.

**Cause.** The carry read each logged key together with its block, though the keeper had all of the fill.

**Fix.** Such a carry reads the disk alone, since rows merge. It still reads the block of a row from before a collection's floor, as a marker there may hide it.

**Cost.** None.

**Test.** `BadObjectsTest.aRollbackNeedsNoBucket`.
