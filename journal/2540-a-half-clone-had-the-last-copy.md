# A half clone had the last copy (K1)

**Found by** the simulator, seed 30001121 of 030aabb9.

**How it showed.** A site's three disks were put back while a successor had copied their rows. The successor restarted, and an acknowledged write was on no disk.

**Cause.** A clone that was cut short was deleted, as "it has answered nobody". But its source may be gone by then.

**Fix.** It is set aside, and salvaged like a damaged folder. The first fix still deleted a catalog's. That exception went with [2542](2542-erased-catalog-rows-came-back.md).

**Cost.** The half clone takes room until it has been compared with the site's quorum.

**Tests.** The story `a-half-clone-has-the-last-copy`. `RemainsTest.aCloneThatWasCutShortGivesAllThatItHadTaken` shows on RocksDB that such a folder, which has little but ingests, is read whole. No real process was killed amid a clone.
