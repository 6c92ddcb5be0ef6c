# A disk that synced but hung on reads was not noticed

**How it showed.** By reading (0544). The node stayed `up`, kept its clients, and told bulk calls that it was at work.

**Cause.** The watchdog only wrote.

**Fix.** It also times the real reads: of SSTables' data, and of the pages of their indexes. One that has lasted for 10 s of the node's own time is a stall, until it ends.
A read of a probe would have missed a disk that hangs on some sectors only. Each thread counts the beginnings and ends of its reads, so a read takes no lock and looks at no clock.

**Tests.** `DiskWatchdogTest.aDiskThatSyncsIsStalledWhileAReadOfCassandrasHangs`, and `readsThatEndAreNoStall…`.

**Cost.** Two uncontended counts for each read, and one more patched class. A single read that never ends keeps its node out until the kernel fails it.
