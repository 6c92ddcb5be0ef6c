# A move that waited for an object held up others

**Found by** a review, and then by the simulator.

**How it showed.** Moves that wait for a bucket have lanes of their own, so they hold up no move between disks. But one that waited for a lost object kept its place, and the next move out of that bucket was not done three minutes later.

**Fix.** A move whose last step failed at a bad object takes up no room, like one that is paused.

**Cost.** Once the object is back, that move goes on beside a full lane.

**Tests.** `BadObjectsTest.aMoveThatWaitsForALostObjectHoldsUpNoOther`, and `ArchiveTest.movesThatWaitForTheBucketHoldUpNoOther` for the lanes.
