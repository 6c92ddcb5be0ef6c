# 2380. Gates that took every thread

A node's databases share one pool of threads for compaction, which has three on a small machine. In a hold, a compaction stands still at its gate and keeps its thread, and a database with none running is halted.
Halting waits until the database's queued compactions have had a thread. If all threads stood at gates, it never returned, and the thread that halts is also the one that opens the gates.
The node would then have compacted nothing until its restart, and in the end stopped its writes. Closing a replica waited in the same way.

It was found by reading. A test with one held compaction for each thread, and one more that is due, hung there.

| option | why, or why not |
| --- | --- |
| Halt no database that has nothing running | One that does not reach its gate must still be halted, and may have another compaction queued |
| Halt on another thread | A replica would still not close before the hold had ended |
| **Add a thread to the pool for each that stands still** | Built. A queued compaction then runs, and either ends as aborted or stands at its own gate |
