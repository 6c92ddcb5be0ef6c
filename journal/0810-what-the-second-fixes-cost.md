# What the later fixes cost

555dafc against 354de141, which lacks only the fixes of 0802 and 0970 to 0972. They were measured as in [0680](0680-what-the-fixes-cost.md): in turn, three times each, on 32 cores that ran nothing else.

| median, and range | 555dafc | with the fixes |
| --- | --- | --- |
| a put over HTTP, one at a time | 4.1 ms (3.2 to 4.8) | 3.7 ms (3.3 to 4.0) |
| the same with a reservation, as the Java client sends it | | 4.2 ms (4.1 to 4.5) |
| a move of 0.4 MB, to its purge | 1.19 s (1.06 to 1.22) | 1.27 s (1.20 to 1.35) |
| writing 1 GB in batches | 22.5 s (19.9 to 23.9) | 17.7 s (17.6 to 17.8) |
| a move of 1 GB, to its promotion | 4.2 s (3.9 to 4.8) | 3.9 s (3.7 to 6.6) |
| its rollback, after 1% was rewritten | 1.33 s (1.18 to 1.48) | 1.20 s (1.18 to 1.36) |
| from `expire` to the purge | 0.46 s (0.41 to 0.54) | 0.62 s (0.62 to 0.63) |

The purge is a third slower, and a small move a little. As in 0680, one large move of three took 6.5 s, for a reason that is not known. The times end when a move shows `promoted`, so they leave out each site's switch (0823).
Not measured: moves under traffic, batches, TLS, and anything on separate machines.

What the fixes cost in availability and formats is in each one's file. The largest:

- Each node catches up once in an upgrade from 555dafc, and at each start in a new container. A stopped cluster of that version must be started all together, and no node can be upgraded beside a dead one (0840).
- A site whose nodes reboot together compares all its data with the other sites', unless an operator tells it to go on (0841).
- No site leaves the old copy until every site knows of the promotion. In a cut, clients need both rings for longer (0823, 0824).
- Once a site is retired, a purge waits while a replica of the old copy is down (0820).
- A table that is still being created answers 503 for its documents, where it answered 404 (0830).
- A node gives a quarter of a core on each port to those who have not authenticated, so a large crowd gets in more slowly (0940, 0950).
- Restored rows are a new kind of cell, which a server of 555dafc cannot read (0921).
