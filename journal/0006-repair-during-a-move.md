# Repair is a read at every site's quorum, and a joining storage needs more than that

**Problem.** P1 says that an acknowledged write becomes readable in every site. Hints are lost with their node, so
Decant has to compare the sites itself.

| option | for | against |
| --- | --- | --- |
| Cassandra's own repair | Merkle trees; fixes all replicas | works on token ranges of a whole placement, so it cannot repair one table; needs JMX and every replica up; the simulator could not run it |
| **a paged read at `EACH_QUORUM`** (chosen) | one table at a time, resumable, paced like a copy; only digests cross between sites when they agree; works with a node down in each site | reads every row on 8 replicas; leaves a site's third replica to read repair |

**A hole in the first design.** It said: repair the table, and repeat if its facts changed meanwhile. Take a move at
COPIED where site B has swept and site A has not, and a write in A that B never got. The repair brings it to B's old
storage. It finds nothing to do in the new one, as A has not swept yet. The facts do not change, so the repair says
"done". Then A sweeps, the move is promoted, and B cannot read the write. This was found by reasoning while writing the
code, not by a test.

So a repair settles the primary, sweeps it into each joining storage in its own site, and settles that storage too. It
repeats only if the ranks that the live set rests on have changed: steps that leave the live set alone do not matter,
so a table that is moved often can still be repaired.

**Without being asked.** Tables fall into 16 buckets, each repaired round after round by one mover. A routine round is
slow, so that clients do not notice it. A mover raises an alarm when a call to the other sites works again after
failing, or when a storage node comes back; the next round of every bucket is then fast. A placement's "agreed up to" is
the start of the oldest bucket's last complete round.

**Left open.** Rounds visit every table, written or not. That is right for terabytes and too slow for 1.5 PB, where a
routine round would have to skip the tables that nobody has written since the last one.
