# A feed passed over a lost log

**Found by** the simulator: seed 730001169 on 8bf1fed3, with one site.

**How it showed.** A table moved off a ring, which then lost all its disks. A feed that had not read that far said `caughtUp`, and never reported a document that the table still had.

**The cause.** A fill logs no old row, so the entry was only in the old group's logs. A group that begins anew shows no gap. `Departures` covered only groups that go with their sites.

**The fix.** At `mirroring` a mover records how far two replicas of each source group have logged, in one row for each group. Before a feed says that it has caught up, it expires if neither it nor the group has that much. A new feed begins beyond those rows.

**Not chosen.** To expire a feed whose position names only unknown logs needs no record. But it misses a feed that had never read the group, and old disks, and one dead node could expire a feed at a group's first write.

**The cost,** not measured. For each source group, a move makes three more rounds of calls to its replicas, a read of the site's catalog and mostly a write. A feed's empty answer reads that partition.

**What is left.** The row names no table, so after such a loss a feed of other tables expires too. Movers of earlier releases record nothing.

**The test** is the story `a-feeds-unread-log-is-lost-after-a-move`, which failed before. `FeedExpiry` now takes such a loss as a cause of a 410.
