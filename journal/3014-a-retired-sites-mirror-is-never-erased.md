# A retired site's mirror is never erased

The simulator found this, in seed 216. West ordered a move, and carried a row to the mirror. That row streamed to east while the catalog lagged. West was retired, so east never got the order, nor the record of whose storage it is. A later collection said `erased` with the row on east's disks. No client can read it.

Nothing is deleted just because the catalog does not know it, and an erasure looks only at the storages of its table. A stream would have to name the table with a shard's first row, which changes what nodes send. No fix was tried.

`AssumptionsTest.anErasureCoversAMirrorThatOnlyARetiredSiteKnewOf` is expected to fail. So is that one seed with that one message in `SeedsTest`: take that mark out with the fix, or when the seeds shift.

[3200](3200-a-mirror-that-nobody-owned.md) has fixed it since.
