# An erasure deletes a bucket's old versions

## The problem

A bucket with versioning only hides a deleted object. An erasure saw an empty listing and ended, while the old versions had its documents. `ArchiveTest` showed `erased` beside them.

## The options

| | why not |
| --- | --- |
| Refuse a put that is answered with a version | It misses versioning that begins after the put, and stops archives that work today |
| Ask the bucket for its setting | It needs a further right, and would hold the erasure for ever: versioning can be suspended, but not undone |
| **List the old versions, delete them, and list again** | |

A purge tries to delete them, and an erasure waits until there are none, also of copies that an earlier release has purged. They go only when the objects themselves may. If the keys may not delete them, the erasure says so.

Keys that may not list versions, and stores without that call, must still do for a bucket that never had any. So after a 4xx or 501 Decant deletes a name that does not exist. A bucket that has ever had versioning answers that with a delete marker, and the erasure then waits. That path ran only against a mock.

Backups' objects keep their versions, which may be their owner's guard against deletion.

## A wrong guess

The first build took `IsLatest` at its word. SeaweedFS 4.18 sets that on an object from before versioning began, also beside a later version or a delete marker, so that object stayed. `VersionedBucketIT` found it. No other store was tried.
