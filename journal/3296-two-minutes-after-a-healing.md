# Two minutes after a healing cannot include the copy

**Found by** a review: P4 says "plus the time for what is left to copy", and the promise B7 does not.

**Why the flat bound cannot hold.** A move may be ordered a second before the healing, and then has all of its copy before it. At 1 GB/s, two minutes copy 120 GB, and no table has a greatest size. Filling during the cut would not help that move, and refusing it would not help one that was ordered just before a short cut.

**What does hold** had only the simulator's bound of four minutes, and the long scenarios. `HealingTest` now cuts a move for ten minutes at each of its eight steps, and demands its purge two minutes after the healing. It passed without a change.

**Still missed:** 2,000 moves at once on 500 machines took 218 s ([3011](3011-the-weakened-promises.md)). That was not run again.
