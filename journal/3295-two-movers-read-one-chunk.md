# Two movers had one chunk read twice

**Found by** the simulator: `WideTest` failed on one commit ([2890](2890-slow-nodes-played-again.md)). It is the same on every run of one commit, but any change shifts its timing.

**Cause.** A mover that returns takes its tables at once, and its stand-in gives them up a heartbeat later. The replica remembered only finished chunks, so it read those under way once for each.

**Fix.** A second order for a chunk waits for the first, and takes its result. If that fails, it reads the chunk itself.

**Cost.** If the first mover has died, the second may wait two call timeouts, until the replica gives that order up.

**Test.** `ResumedFillTest.aChunkThatIsStillUnderWayIsNotReadForASecondMover` read 96 rows before, and reads 64.

`InventoryPagesTest` pays the debt of [2926](2926-a-mover-that-started-ran-out-of-heap.md) (K42). It fails if a mover asks for a page early, or never.
