# Asking after restoring tables ended a server

**Found by** an outside test. With 10,000 restores open, 400 readers who asked for those tables' status ran a server out of memory.

**Cause.** Each call read every open job. So did each new point, check and revert.

**Fix.** They read only the range of their own table or backup.

**Cost.** None. The limit of 100,000 open jobs, which restores never kept to, is gone.

**Test.** `JobsTest.askingAfterOneRestoreReadsNoneOfTheOthers`.
