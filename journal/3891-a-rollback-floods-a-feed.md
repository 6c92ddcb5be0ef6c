# A rollback floods a feed

**Found by** an outside test, with no fault. After a rollback, a feed reported 3,000 of 3,000 acknowledged keys again. No change was lost. It stays **open.**

**Cause,** by reading. The retained copy logs each row that is carried back to it, as in [3845](3845-a-collection-floods-a-feed.md).

**Not fixed.** A rollback needs all those rows. Its replicas and the other sites get them through that log, so they cannot be written unlogged. A feed would have to tell a carried entry from a late write that is logged nowhere else, and a mistake there hides a change. None of that was built.

**Test.** `FeedsTest.norDoesARollback` is expected to fail.
