# A revert of large documents ended every mover

**Found by** two outside tests. 600 deleted documents of 1 MiB ran each mover out of memory, and again at every start.

**Cause.** A page of the point had 500 rows of any size, `ChainReader` kept a block of each overlapping file, and any number of reverts ran at once.

**Fix.** The reader merges rows as it reads them, and holds the nearest 8 MiB. It reads a block again if it had no room for all of it. A page has 2 MiB and one row. Two reverts hold rows at a time, for turns of 5 s, and one that fails lets go of them before it waits. The reader also refuses a block whose keys do not rise, as a store that ignores a range would give: the keys that it stood in for were deleted.

**Cost.** A chain with hundreds of large increments is read several times over. Many reverts share two turns.

**Test.** `BoundedReadsTest.overlappingFilesAreMergedWithinTheRoom` and `aBlockFromElsewhereInTheFileIsRefusedAndTheRightOneTakenLater`.
