# Both folders put back to after the last beat

**How it showed.** By reading: [0844](0844-an-old-disk-from-the-last-ten-milliseconds.md) left it. A node's data and its `run.dir` are put back together, on the same machine, to a moment after its last beat.
The disk passed for intact, without the writes acknowledged since. That is 10 ms, or seconds where the beat is held up.

**Cause.** The machine's memory knew only the beat. The notes that vouch for each write were in `run.dir` alone, and went back with it.

**Fix.** Each note of the commit log or the inventory also raises a count, in `run.dir` and then in the memory, before anything is acknowledged. A count that is behind the memory's makes the disk damaged.
So the memory vouches for `run.dir`, and that for the disk, with no timer in between.

**Tests.** `DiskContinuityMarkerTest.andIfBothAreFromAfterTheLastBeat`, which fails without the comparison, and `notesAfterTheLastBeatAreNoDamage…`. `CommitLogProgressTest` and `InventoryTest` show that each note is counted.

**Cost.** One more lock and two stores for each write. Speed was not measured. The file in `/dev/shm` has 48 bytes.
