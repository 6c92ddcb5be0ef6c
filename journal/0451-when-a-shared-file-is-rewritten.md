# When a shared file is rewritten

**Problem.** Small tables share files, so their space comes back only by rewriting their neighbours' rows. Done at each purge, a batch rewrites the same file many times. Done too seldom, the space is not back within 2 minutes.

| rule | what was wrong with it |
| --- | --- |
| once a quarter of the file is purged (b7c4c3d) | 5,000 moves among 70,000 tables purge 7% of a file, so nothing would ever come back, while the node reported no work pending. Nor did it for rows beside one from the future, since it went by the file's newest timestamp |
| also a 32nd, once no purge has come for 5 s (00b5206) | Purges come in waves, and each pause counted as the end. In a batch of 5,000 small moves the same files were rewritten again and again, and the moves waited behind that |
| **three quarters at once, a quarter after 75 s, and a 32nd after 30 s without a purge** (a554418) | Kept. The last has the lowest priority of all work |

Rewriting at three quarters copies a third as much as is freed. The 75 s leave time to do the work within 2 minutes. These numbers are reasoned, not tuned, and the second and third rules were not compared on the same machines.
With the third, in [a batch of the same kind](0452-small-tables-through-the-memtable.md), a `hot` node's disk fell by 500 MB when 81% of the tables had been purged, and by 200 more within half a minute of the last purge.

A rewrite cannot repeat for ever: the node remembers when the compaction began that wrote a file, and only a later purge makes that file due again. That replaced the comparison of timestamps.

**What misses the 2 minutes.**

- A small table that is under a 32nd of each file that it is in, until more is purged there or the file is merged. That is at most 3% of the shared files.
- Small tables early in a long batch, until a quarter of their file has been purged for 75 s. In that batch of 200 s none came back until about second 170, though 1,049 tables were purged by second 88.

A large table has neither problem, as its files are its own.

**The purge itself** waits out a hold and is charged to a replica's budget (506c130), so hundreds can fall due together. We tried letting a mover run only two at a time on a placement (76e25af).
600 purges were saved up behind a hold and then let go, three times each way, alternately, on the machines of 0452:

| | seconds for all | reads' p99 in the next 10 s, over that in the 4 s before | writes' |
| --- | --- | --- | --- |
| two at a time | 7.2, 6.6, 6.2 | 1.2, 2.3, 1.0 | 1.3, 1.6, 1.2 |
| no limit | 4.8, 5.8, 4.4 | 1.1, 1.8, 1.8 | 1.2, 1.5, 1.6 |

That shows no gain, so the limit was removed. Purges are therefore not what made that batch's spike of a second either.
