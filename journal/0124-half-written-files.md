# Half-written files on an old disk

**Problem.** In the last check `site-crash` failed: after `kill -9`, one node died at its start on an SSTable that it could not open. No answer was wrong, and a second start would have worked.

**Cause.** In the scenario before, that node had had an old disk put back, copied in the middle of a compaction. Its start removed the compaction's log and passed over the half-written file, as a damaged disk's start does.
But the file stayed, and the next start, on a disk that now counted as intact, stopped at it. The bug was old; slow compactions and flushes (0111, 0121) have made such a copy likelier. Planted files reproduced it.

| option | verdict |
| --- | --- |
| always pass over unreadable files | a node would answer without rows that it had acknowledged |
| afterwards, remove whatever Cassandra did not open | covers every kind of damage, but races with its first flushes and compactions |
| **before a damaged disk's start, move each data file that has no statistics to `unreadable/`** | Cassandra cannot open those anyway. Moved and not deleted, in case somebody removed the statistics of an only copy |

**Left.** A file that is damaged in another way still costs one failed start after the next crash. Nothing empties `unreadable/`.
