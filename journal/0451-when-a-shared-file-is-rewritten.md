# When a shared file is rewritten

**Problem.** Small tables share files, so their space comes back only by rewriting their neighbours' rows. Done at each purge, a batch rewrites the same file many times. Done too seldom, the space is not back within 2 minutes.

| rule | what was wrong with it |
| --- | --- |
| once a quarter of the file is purged (b7c4c3d) | 5,000 moves among 70,000 tables purge 7% of a file, so nothing would ever come back, while the node reported no work pending. Nor did it for rows beside one from the future, since it went by the file's newest timestamp |
| also a 32nd, once no purge has come for 5 s (00b5206) | Purges come in waves, and each pause counted as the end. In a batch of 5,000 small moves, compacting took 15% of a node's samples against 6% for all bulk calls, and moves stood still for 20 s behind it |
| **three quarters at once, a quarter after 75 s, and a 32nd after 30 s without a purge** (a554418) | Kept. The last has the lowest priority of all work |

Rewriting at three quarters copies a third as much as is freed. The 75 s leave time to do the work within 2 minutes. These numbers are reasoned, not tuned, and the second and third rules were not compared on the same machines.
With the third, in [a batch of the same kind](0452-small-tables-through-the-memtable.md), a `hot` node's disk fell by 500 MB when 81% of the tables had been purged, and by 200 more within half a minute of the last purge.

A rewrite cannot repeat for ever: the node remembers when the compaction began that wrote a file, and only a later purge makes that file due again. That replaced the comparison of timestamps.

**What misses the 2 minutes.**

- A small table that is under a 32nd of each file that it is in, until more is purged there or the file is merged. That is at most 3% of the shared files.
- Small tables early in a long batch, until a quarter of their file has been purged for 75 s. In that batch of 200 s the first tables' space took about 145 s.

A large table has neither problem, as its files are its own.
