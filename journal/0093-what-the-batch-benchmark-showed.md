# What the batch benchmark showed

The figures, and how noisy the machine was, are in journal 0126. Counts, memory and creation time met their targets. Two targets
were missed, and they pull one setting in opposite directions: how many moves a batch keeps open.

| 2,000 moves, 400 lease holders | moves a second | p99 ratio, reads / writes |
| --- | --- | --- |
| nobody paused | 49 | 14 / 11 |
| 1% paused, for 15 s each | 9.6 | 0.95 / 1.4 |

**Paused servers cost 5.1 times, where 2 is allowed.** No handshake lost more than a lease. But with one server in a hundred paused, some site is nearly
always outwaiting one, and a move needs every site at each step. So a move took about 30 s, and the batch advanced in lumps of 255: two movers' 128 each.
We had assumed that sharing a handshake among all waiting tables was enough. It is only if nearly all of the batch is waiting in it.

**Clients notice an unhindered batch.** The pace is in bytes, and these moves have hardly any: their cost is 100 ms of catalog work each.
The paused run shows by accident that at 10 moves a second, which would finish 5,000 in under 9 minutes, clients hardly notice. Its quiet windows were 3 s long, so this is a hint and no more.

**What we would build next** (since built: 0112): open moves at a *rate* that the governor sets, with a window several times wider as only a
bound. A paused server would then lengthen each move without thinning the flow. The price is more tables at COPIED at once, each needing both rings.
A catalog on its own ring, as in production, should also help p99; these runs had it on the clients' ring.

**Later, on 12 nodes and a quiet machine** (ce120cb, 200 MB, 3,528 requests/s). We guessed that a quiet machine would make up for three times the
replicas, and allowed the run 885 s. It did not: creating the tables took 517 s instead of 265, and the batch had promoted 870 moves in about 195 s
when it was cut off. That is 4.5 a second, where four nodes under 500 requests/s made 31, and 10 minutes need 8.3. So "promoted in 10 minutes" holds only for the smaller run.
The traffic alone took 22 of the 32 cores. Whether the moves waited for CPU or for the throttle, the run does not say.
