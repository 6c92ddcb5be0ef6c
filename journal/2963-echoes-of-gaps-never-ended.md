# Echoes of gaps never ended

**Found by** the simulator's new last check: a feed that was made after the recovery had expired at its first read.

**The cause.** A follower that has missed dropped entries of a sealed shard logs an echo of that gap. With more such shards than its log holds, it dropped those echoes at once. That was a new gap for its own followers, and so on for ever. It takes a cap of less than 128 bytes for each such shard, so real disks are hardly at risk.

**The fix.** At the cap, such an echo stays for 30 s, so that followers read it as it is. To count a dropped echo as no gap would need no time, but streams and feeds both rest on that vector.

**The cost.** A log can pass its cap by 30 s of writes. By reading, a longer lag can still keep the echoes going.

**The test** is `FullLogsTest`. Without the fix, an idle node synced 100 times in 40 s there, and with it never.
