# A dropped seal put every row in doubt

**Found by** the simulator: seed 730000055 on c353a4ab. No disk was lost.

**How it showed.** An old copy's purge lasted through a collection. It saved a deleted document in `doubted/`, for which an erasure waits.

**The cause.** Vouchers covered all of the copy's rows. But its log had dropped the entry of its seal, which lies beyond every voucher. So the log seemed not to reach back, and then every row is in doubt.

**The fix.** For a sealed shard, a dropped entry counts only if a row was logged beyond the vector in that log.

**The cost** is none. Such a purge also no longer compares the shard in full.

**The test** is the story `a-sealed-copy-outlasts-its-log-and-a-collection`, which failed before.
