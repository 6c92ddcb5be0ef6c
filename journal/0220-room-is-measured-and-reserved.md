# Room is measured and reserved

**The problem.** A table of 1.2 GB whose first 100 rows were deletion markers was admitted onto disks of 600 MiB, and killed their nodes. Two guesses failed together:
the table's size, and the size of one load, both came from the first rows. A node checked its room once, against that guess. In the new test the old code took 20 MB for 51 kB.

| sizes from | why not, or why |
| --- | --- |
| more samples | Whoever picks the keys picks the sample. Kept only for rings without the bulk service, at eight places |
| a list of every storage's size, from each node | It existed, unused. It forced a flush, and is 70,000 entries for one question |
| **the index entries of the storage's partitions, and its memtables** | Reads no row of a file. Within 5% in the test. It counts overwritten versions, so it errs toward waiting |

A size only decides when to begin. What protects a node is its own reservation, which is held against the real disk again after each MiB, since flushes and the commit log ask nobody.
The old reserve of a twentieth was 30 MiB on that disk, below the 50 at which Cassandra refuses a flush and ends.

A quorum has room when one replica has none, and a copy through CQL writes to every site. So nodes gossip their room. Cassandra's own disk guardrail was not tried: it refuses clients' writes too.
Rows that a sweep gives back to the *source* do not ask, or a full ring could never be drained.

**Seen**, with one node a ring on a busy machine: that move stayed queued ("the table has 1.2 GB"). Let in on a larger disk that was then shrunk to 600 MiB, it stopped with 163 MiB free and named the node.
That run also showed a third guess: room was divided by three on a ring of one. It is now divided by the ring's replicas.

**Left.** Admission looks only at the site that gave the order; the others rely on their nodes. A move that runs out of room in its sweep waits while clients write to both storages.
Hints, repair and catch-up take no reservation.
