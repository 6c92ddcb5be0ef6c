# A purge that ends, and frees

**It did not end.** Cassandra skips a file only if its newest timestamp is below the partition's tombstone. One row of another table from next year made the read-back wade through a whole shard, and time out.

| option | cost |
| --- | --- |
| every tombstone at the greatest timestamp | Point reads of other tables open 8 files for 1, always |
| that, only after a timeout | The read that timed out goes on in the node, and each retry adds one |
| read back in pieces | Works on any ring, but reads the whole storage. **Kept** for rings without the bulk service, and as a guard for large storages |
| **stamp above the newest timestamp of the storage's files** | One call, no reading. A clock's error is passed on to the tombstones, so only storages of over 16 MiB get it |

The read-back is still the proof that no row is left. One shard beside rows from a year ahead, one run each on a busy machine: before, 7.6 GB failed by timeout and was purged
after 20 s; after, 8 GB was purged before the command that deleted it had returned. 24 GB was not tried.

**It freed nothing.** Garbage collection wanted room for the whole file ("expected write size = 100838621", for a file with no live row). Now a file whose every partition has a tombstone
above the file's newest row is deleted unread, and a rewrite reserves only for the rows that stay. We did not let a request alone delete a storage: a wrong one must lose nothing.
Files kept for a replica that refused them are hard links, and are now let go at the purge.

**A surprise.** The test of the rewrite passed, but in 130 s. We guessed that it lacked room. The log showed it done in 2 s: Cassandra closes a compaction's scanner twice, so the gradual deleter made
two links to each file, and each waited its two minutes to be the last. The test now takes 11 s.

A cancel with 60 MiB free got 356 MiB back in its first 24 s, at the deleter's pace.
