# Three stalls of full disks that stay

Each has a test that is expected to fail.

## A purge of rows that share their files

**Found by** an outside test, now `by-hand/deleting-half-the-tables-frees-no-full-disk`. A disk of 800 MiB is filled with 100 tables, and every second one is deleted. No file lies wholly in a purged range. A compaction frees its inputs only at its end, and is aborted for want of room each time.

**Tried: a reserve of a quarter of what a node holds, in place of a fiftieth.** That left 186 MiB free, and the case still failed. All rows lay in 17 files of level 0, of 600 MiB together, which RocksDB compacts as one. So it was taken out again.

**Not built.** The node would have to turn automatic compaction off, and choose files itself: only a compaction that has the deletion among its inputs drops any row, and each step must fit. A mistake in that would stop all compaction on a disk that is short of room.

## Two damaged disks of a group that are over half full

No code was tried beyond [3205](3205-a-full-disk-kept-its-folder.md). Neither replica can vote without the room of its folder, and a folder may go only once a quorum has its rows.

- Deleting it on the third replica's word leaves acknowledged rows on one sound disk.
- Another site's quorum helps no cluster of one site, and no folder with holes.
- Taking a folder back file by file, and deleting each, would keep every row. But after a kill the rest would pass for a whole, older folder, and joins rest on telling those apart.

So both wait, keep their data, and say that they lack room.

## A promotion in a cut, beside a full old copy

[3291](3291-a-full-old-copy-after-the-promotion.md) shows two runs in which the site has the same facts, and in which opposite answers are right. Writing the row to both copies is the only answer that suits both, and the old one has no room for it.
