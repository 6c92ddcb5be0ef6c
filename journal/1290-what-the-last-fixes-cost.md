# What the last fixes cost

555dafc against 631821c8, measured as in [0680](0680-what-the-fixes-cost.md): in turn, three times each, on 32 cores that ran nothing else. Compare only within a row.

| median, and range | 555dafc | with all fixes |
| --- | --- | --- |
| a put over HTTP, one at a time | 4.4 ms (4.0 to 4.5) | 4.1 ms (4.1 to 4.3) |
| the same with a reservation | | 4.4 ms (4.2 to 4.5) |
| a move of 0.4 MB, to its purge | 1.14 s (1.10 to 1.17) | 1.34 s (1.30 to 1.35) |
| writing 1 GB in batches | 22.8 s (18.6 to 22.8) | 22.7 s (20.1 to 26.5) |
| a move of 1 GB, to its promotion | 4.0 s (3.9 to 4.2) | 4.6 s (4.2 to 6.4) |
| its rollback, after 1% was rewritten | 1.34 s (1.19 to 1.37) | 1.36 s (1.33 to 1.43) |
| from `expire` to the purge | 0.43 s (0.39 to 0.54) | 1.07 s (1.03 to 1.20) |

These are as in [1150](1150-what-the-testers-fixes-cost.md). The new costs are in availability, and **none of them was timed on a large table**:

- A reboot, a new container and the upgrade from 555dafc now have a node's shards repaired in full between the sites, while the agreement stands still (1140).
- A retirement has all tables read at every replica, while the agreement stands still and repairs wait for any node that is down (1240, 1246, 1249).
- With a node away, a cancel reads its mirror once for each replica (1131).
- A creation takes one more exchange between the sites (1220), and a server's stop up to 20 s more (1270).
