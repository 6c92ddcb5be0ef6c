# A full disk kept its folder for good

**Found by** a review ([3015](3015-what-the-further-fixes-cost.md)).

**How it showed.** A replica had no room to catch up beside its folders in `aside/`, and never deleted them.

**Cause.** It learns of shards and seals from logs, and could not follow those. So it carried a purged copy to a quorum that refused it, and knew no shard to look for in half a clone.

**Fix.** Without room, it borrows a voter's list of shards, and seals what its quorum has sealed. A mover then orders the purge as usual. The rule that such a folder's own list has to do is gone.

**Cost.** A few calls, only on a full disk.

**Test.** `FullAndDamagedTest.itGoesThough…` failed before.

**Still open: two such disks in one group** (`soDoTwoOfOneGroup`, expected to fail). No quorum can take their rows, and deleting a folder on the third's word leaves them on one disk. Another site's quorum could take them, which was not built: a folder with holes is kept anyway once a join has needed it, so it would help only those without. Each node says that it lacks room.
