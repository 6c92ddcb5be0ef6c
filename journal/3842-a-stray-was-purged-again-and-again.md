# A stray was purged again and again

**Found by** a review of [3590](3590-stray-rows-ended-every-erasure.md).

**Cause.** `GroupTidier` keeps a shard of nobody's due, and inventories leave out what is purged. So it was purged again in each round, until the next whole inventory.

By reading, no row was at stake. A purged shard takes none, and every site is asked for an owner before each purge.

**Fix.** A purge that succeeds settles the shard.

**Cost.** None.

**Test.** `StrayCopiesTest.itIsToldToPurgeThemOnlyUntilItHas`, which failed before.
