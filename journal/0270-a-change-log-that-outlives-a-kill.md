# A change log that outlives a kill

**Problem.** Moves and repair need "what has reached this node since a mark". A prototype in memory missed nothing, but forgot all at a restart, so restarting each node
in turn would cost a full pass. The durable one may add no sync to a write, and may not lie after a kill, on an old disk or on a full one.

The options were reasoned from Cassandra's source. Only the chosen ones were built.

| how entries reach the disk | verdict |
| --- | --- |
| a mapped file | outlives a kill by itself, but a full disk is then a SIGBUS |
| a `write` for each row | a system call under a lock, on the disk that the commit log is syncing |
| **a buffer, written out when full, at a mark and at a flush** | what a kill loses comes back with the commit log's replay |

| a file that is shown, or on disk, before it is logged | verdict |
| --- | --- |
| a lock around Decant's own loads | misses streams and imports, and a kill in between |
| log every file that a read of the log finds unannounced | a flush is shown before its notice too, and would mark every shard in it as changed |
| **a list of the files whose rows are all logged.** A read waits until every live file is on it, and a start logs those that are not | one rule for loads, streams, imports, kills, and the buffer lost just after a flush |

| positions that an old or cut-short log would use again | verdict |
| --- | --- |
| trust the verdict on the disk | an old disk after a reboot is found out only by witnesses, and not always |
| a new id for each run, with the older ones still readable | exact, and written first. But callers compare the marks of one log, and the id would change under them |
| **a random leap of up to 2^48 at each start** | a lost mark is mistaken with a chance of about the run's entries in 2^48. It also lets a clean stop carry the log over a reboot |

**Which site coordinated a write.** A filter on inbound messages that only set a flag on its thread would leave it there for the next local write, since Cassandra's
threads serve several stages. So the filter calls the handler itself, and clears the flag afterwards. "Another site" is the configured list, since the snitch gives a default for a node that it does not know.

**Cost**, in one thread of a test process on a machine that was saturated with other work, so weak evidence. Six rounds, the first ones cold:

| | rounds |
| --- | --- |
| the hook, a write of one row, in ns | 1,537, 532, 1,040, 541, 312, 272 |
| one storage's 300 changes among 30,000 entries, in ms | 2.3, 2.2, 1.3, 0.7, 0.7, 1.0 |
| its 300 keys among 300,000 | 88, 29, 25, 11, 5.8, 5.8 |
| all of 30,000 | 31, 14, 8.3, 4.1, 4.5, 5.7 |

Contention for the log's lock was not measured.

**Checks.** One replica of a ring of four was killed 15 times amid writes, loads and flushes. Each of the 130,389 versions that it newly showed was in its log, and no mark became unknown.
Each of these, when removed, fails a test: the write barrier, the wait for a file's notice, logging added files, logging the output of a compaction that took an unlogged file, logging at the start, logging the replay, and the leap.

**A wrong guess.** The first version logged the unlisted files at a start but did not put them on the list, so the next read waited 30 s for a notice that never came. Its test passed, and only its time gave it away.

**Left.** There is no index by storage. A rollback a day later reads a day of the node's log, 19 GB at 5,000 writes a second (calculated), once for each table. A filter of storages for each segment would cure that for quiet tables.
A kill between a compaction's end and its notice lists the output as changed. A real loss of power was not tried, and is not relied on.

**A test that was wrong.** It took marks after a write, and demanded that at most one log name the rows after them. It failed once on a busy machine. The contract lets a repeat be logged, and a slow write is sent to a second
coordinator, which is the likely cause. It now demands what the contract does: that a quorum's logs name the rows *before* the marks.

**A stop that took a minute.** These tests showed it: in one run three cases took 73 to 87 s, against 15 to 28. In another run's log, Cassandra's stop had timed out waiting for a moment with no open question to a peer, and the node asks its
witnesses four times a second. It now asks nothing once it is stopping. In the next run none of five stops timed out, and the tests now check that.
