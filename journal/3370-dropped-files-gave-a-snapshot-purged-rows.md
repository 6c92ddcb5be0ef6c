# Dropped files gave a snapshot purged rows

**Found by** an outside test, by reading: `deleteFilesInRanges` ignores snapshots.

**Cause.** `SpaceReclaimer` waited for the snapshots from before a purge, wrote the deletion again, and dropped files at once. A snapshot from between the two deletions sees only the first. If a dropped file held that, the rows in a file at the range's edge came back: 999 of 999 in a unit test. A clone copies every key of its snapshot, so it could have kept rows of a purged shard. That was not shown on real processes.

A snapshot also lost all rows of a range that was purged, filled and purged again. No replica does that, as a purged shard stays purged. So no clone got a whole shard that lacked rows.

**Fix.** The deletion is written again first. Files are dropped only once every snapshot sees it, and only if no flush, ingest or compaction has come between. Otherwise compaction, which heeds snapshots, gives the space back.

**Cost.** The reclaiming thread waits up to 500 ms for older snapshots. Beside a longer one, such as a clone's, purged files are read by compaction in place of being dropped unread. Not measured.

**Tests.** `RocksDisksTest.aSnapshotFromAfterAPurgeGetsNoRowBack` and `aSnapshotBetweenTwoPurgesOfOneRangeKeepsItsRows`. Both failed before.
