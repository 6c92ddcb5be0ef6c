# What all the fixes cost

555dafc against 57218a3b, measured as in [0680](0680-what-the-fixes-cost.md): in turn, three times each, on 32 cores that ran nothing else. Compare only within a row.

| median, and range | 555dafc | with all fixes |
| --- | --- | --- |
| a put over HTTP, one at a time | 4.5 ms (4.0 to 4.8) | 4.0 ms (3.5 to 4.2) |
| the same with a reservation | | 4.0 ms (4.0 to 4.9) |
| a move of 0.4 MB, to its purge | 1.13 s (1.13 to 1.16) | 1.33 s (1.32 to 1.37) |
| writing 1 GB in batches | 20.7 s (18.2 to 21.0) | 18.9 s (18.8 to 24.1) |
| a move of 1 GB, to its promotion | 3.95 s (3.94 to 4.24) | 4.31 s (4.17 to 6.39) |
| its rollback, after 1% was rewritten | 1.28 s (1.24 to 1.44) | 1.33 s (1.28 to 1.36) |
| from `expire` to the purge | 0.41 s (0.41 to 0.43) | 1.14 s (1.12 to 1.15) |

The costs in availability of [1290](1290-what-the-last-fixes-cost.md), [1150](1150-what-the-testers-fixes-cost.md) and [0810](0810-what-the-second-fixes-cost.md) stand. These are new, and **none was timed on a large table**:

- If some site cannot say that its primary has kept its disks, a cancel reads its mirror once for each replica before the purge (1300).
- A move takes one more handshake in each site (1333).
- After a retirement the catalog is read at every replica, and that repair waits while one of its nodes is down (1330).
- A batch's cancel takes one more round, and `batch cancel --wait` waits out a cut (1360, 1352).
- Calls with an idempotency key take more reads of the catalog (1351, 1376).
- `doctor` fails a ring with a compressed or encrypted commit log, or a stock one that writes it directly (1365).
