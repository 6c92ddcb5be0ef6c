# A disk that read nothing counted as damaged

**Found by** an outside test. Every read of a sorted file failed for 200 s on all three nodes of a one-site cluster. 150 s after that had passed, the table still got 503, and intact folders lay in `aside/`.

**Cause.** `BadSectors` took a file that failed for a minute for a bad sector, provided that the disk took writes. So all three replicas were set aside, and the mover logged `shard-lost`.

**Fix.** While any file is suspected, each opening of a folder first reads from up to twelve of the node's sorted files, past the page cache. If two or more fail and none is read, the failures so far count against no file. The replicas stay closed, as after failed writes. In the same case no folder was set aside, and the table was served 6 s after the errors had ended. `unreadable-sector` still passes.

**Cost.** Those reads. A disk that takes writes and never reads again is no longer rebuilt in place. A file system without direct reads behaves as before. So does a disk on which only some files fail for minutes, and a folder that was kept as unread is still read again only in its replica's next run.

**Test.** `BadSectorsTest.aDiskThatReadsNothingIsNeverDamaged`. The reads themselves were tried only in the two cases above, of which the first takes too long for CI.
