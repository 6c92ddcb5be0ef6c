# A node outlived its lack of memory

**Found by** an outside test, as a lead: a node printed `Terminating due to java.lang.OutOfMemoryError`, and was still logging 24 s later.

**Cause.** JDK 17.0.15 then calls the C library's `exit`, as gdb showed. That runs RocksDB's destructors, which wait for every flush and compaction, while Java's threads go on. With a slow flush, a small program was still there after 40 s.

**Fix.** Once RocksDB is loaded, `_exit` is registered as an exit handler, and so runs first. `-XX:OnOutOfMemoryError` with a kill would need a shell, and a new render of every host.

**Cost.** None. A node closes its disks before it exits, and survives a kill anyway.

**Test.** `OutOfMemoryTest`.
