# Comparing both ways, and settling by key

**Problem.** A rollback can rest on the move's comparison only if that also proved that the source has all that the target has.

| option | verdict |
| --- | --- |
| compare twice, with the ends swapped | reads every row twice |
| **one set of digests; in unequal buckets list the source, the target, and the source again where it seems behind** | equal buckets cost nothing more. The third list keeps a write that reaches both from looking missing |

Both storages now list all their replicas. With three answers, a version that only one has was never on a quorum, and is no doubt; with two it might have been, and is.
A stretch is sized by the denser storage, for one more sample a call. Past 8,192 doubted keys, unequal buckets are returned as spans.

**Settling by key** is a read at `EACH_QUORUM` of some hashes of one shard. Between two sites, for 100 incompressible rows of 10 KB in one statement:

| | bytes between the sites |
| --- | --- |
| all equal | 5,740, 5,818, 6,429, and 10,573 just after a repair |
| just after they were written, which may include the write itself | 1,009,806 |
| one row differs | 2,026,104 |

A mismatch of digests makes each remote replica send the whole statement's rows. So the size of a statement decides the cost, and the caller chooses it.
Selecting only the key would send less, but a read repair mends only the columns that were asked for, and could leave a row without its cell (not tried).
Selecting only the cell's timestamp would spare the mover the documents. That was not done: they stay inside the site, and the repair paces itself by their size.
