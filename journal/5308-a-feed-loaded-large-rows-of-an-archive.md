# A feed loaded large rows of an archive

**Found by** the simulator, in the seeds 3610000522 and 3610001047 of [4780](4780-the-last-check-of-0-7-0.md).

**How it showed.** A node loaded more than two pages of rows in one step.

**Cause.** `TwinFinder` counted the rows that it was given. An archive also loads the disk's row to merge it with its block's, and fetches that block, and neither was counted. This is by reading: the seeds play other runs by now.

**Fix.** It reads the disk alone. Only a row that was logged there can prove a twin.

**Cost.** None, and a feed reads the bucket less.

**Test.** `ArchiveSnapshotTest.aFeedsTwinsAreSoughtOnTheDiskAlone`.
