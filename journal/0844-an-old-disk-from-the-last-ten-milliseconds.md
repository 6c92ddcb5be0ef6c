# An old disk from a node's last 10 ms

**How it showed.** By reading; the storage page admitted it (X5). A disk that is rolled back beneath the file system to after the node's last beat passed for intact, without the writes acknowledged since. On a busy machine that beat can be seconds old.

**Cause.** Both things that `run.dir` knows of the disk, the beat and how far the commit log is synced, were noted by timers.

**Fix.** Each write notes the commit log's progress itself, between its sync and its acknowledgement. A log that ends earlier makes the disk damaged, as before. The timer's thread is gone.

**Test.** `CommitLogProgressTest`, which failed on the timer.

**Cost.** A lock and a store into a mapped page for each write. Speed was not measured.

**What is left.** `run.dir` put back together with such a copy, in the same container.
