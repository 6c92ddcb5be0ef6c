# A ring's only node did not start after a write that failed halfway

**How it showed.** By reading ([0867](0867-torn-sectors-failing-logs-and-a-large-ring.md)), and in the case `by-hand/torn-log-of-an-only-node`. The node said that its commit log was damaged, and advised deleting it, with every write that was not yet flushed.

**Cause.** Without a reboot, any bad end of a segment counted as the loss of a synced write.

**Fix.** `commitlog` in `run.dir` says how far each segment was synced before any write in it was acknowledged. If the segment is whole up to there, the rest was never acknowledged, and the node starts, as damaged.
It still refuses if less is whole, or if those notes know neither this segment nor the one before. It now looks at every segment, so that a torn one hides no damaged one.

**Test.** `DiskCheckTest.aRingsOnlyNodeStartsAfterAWriteOfItsCommitLogThatFailed`. The case failed before and says ok now.

**Cost.** None. A node with peers catches up, as it did.
