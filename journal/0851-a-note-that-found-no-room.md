# A note that found no room

**How it showed.** By reading. The commit log's progress is a mapped file of two pages in `run.dir`, which was made sparse. The second page may first be touched weeks later, and on a full disk that store faults.
Since [0844](0844-an-old-disk-from-the-last-ten-milliseconds.md) it is made by each write, so a full `run.dir` would fail them, with an error that Java throws at some later point.

**Fix.** The file is written out at the start, like the generations.

**Test.** `CommitLogProgressTest.aNoteNeedsNoMoreRoom`, which fails without it. No real `run.dir` was filled.
