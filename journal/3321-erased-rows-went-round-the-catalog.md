# Erased rows went round the catalog for ever

**Found by** the simulator: seed 620000555 on 5c2396e1. Four minutes after the last fault the sites were not said to agree.

**How it showed.** The shared catalog's idle logs grew by hundreds of entries a second, so no barrier on that group ended.

**The cause.** Each replica forgets a row that a range's erasure hides, at its own next read. A comparison with one that had yet to forget it made it look lacking. The replica fetched and logged it, and so each follower that had forgotten it did the same. The memory of a log's last entries usually ends that, but not for more rows than it holds. No read ever returned such a row. Today's code still had the cause.

**The fix.** A replica fetches no row that one of its own erasures hides.

**Not chosen.** A list of the rows that it has forgotten would have a bound too.

**The cost.** Before a catalog replica fetches rows, it reads their partitions' erasures.

**The test** is `ErasedLinesTest`, which failed before. It shows the first step, and not the endless round.
