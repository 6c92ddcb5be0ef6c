# A fill kept what a feed never got

**Found by** a review, which asked what follows if a mover dies between the two writes of `LeftLogs.record` ([3530](3530-a-lost-log-expired-other-tables-feeds.md)).

That death alone does no harm. The step is not confirmed, so the next mover makes both writes. If the source loses its disks first, the table waits for `repair reopen`, whose fill the feed reports. But with old disks put back, a feed said `caughtUp` without a document that the table had.

**Cause.** The fill had the document, and logs nothing. The next mover recorded the shorter logs. `carryBack` gives such rows back to the source, where they are logged, but a cluster of one site skipped it.

**Fix.** It does not.

**Cost,** not measured. A move in such a cluster reads its shards' marks once more at `mirroring`, as in any other.

**Tests,** in `FeedsAndReplicasTest`. `norDoOldDisksThatArePutBackInBetween` failed before. The two above it passed with no change.
