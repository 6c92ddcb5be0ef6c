# A folder in `aside/` waited for a lost object

**Found by** a review of [the mending](5300-only-a-reading-proves-an-archive.md), and shown in the simulator.

**How it showed.** A disk was damaged while an object was lost. The replicas mended the object under another name, and the folder that had been set aside asked for the old one for good. It would have kept its group's erasures waiting.

**Cause.** A folder's carry reads all of its blocks, as it may be the last to know of them.

**Fix.** After a bad object it reads only its own disk, if a quorum of the keeper has a lineage that covers the folder's. Otherwise it still waits.

**Cost.** None.

**Test.** `BadObjectsTest.aFolderThatWasSetAsideDoesNotWaitForALostObject`.
