# A kill after a flush hid writes from the repair

**How it showed.** `kill-after-flush`: 100 of 100 acknowledged writes were 404 in the other site, while the sites were said to agree.

**Cause.** A kill loses the change log's entries that are still in memory. The commit log's replay lists those rows again, unless a flush had just committed them.
The start then listed the flushed file as `FILE`, and neither the repair nor a move's comparison of the sites sends those.

**Fix.** A start lists each row of every SSTable that `covered` lacks as a local write, which is what the replay does with all that it finds. It does not ask where a file came from,
so a compaction's output is included. The log goes on: starting a new one would have cost a full repair of the node.

**Test.** `ChangeRecorderTest.writesWhoseEntriesAKillHasLostAreListedAsWritesFromTheirFile`, for a flush and for a compaction.
`aKillBetweenAFileAndItsNoticeLosesNothing` now expects its row as a local write, which every reader of the log follows.

**Cost.** After a kill between a file's commit and its notice, the start reads that file whole, and its keys are compared with the other sites. A very large one can overflow the log, which is a gap like any other.
