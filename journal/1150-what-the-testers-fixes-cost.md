# What the fixes of the testers' finds cost

555dafc against 6530b60e, measured as in [0680](0680-what-the-fixes-cost.md): in turn, three times each, on 32 cores that ran nothing else. Both were slower than in [0810](0810-what-the-second-fixes-cost.md), so compare only within a row.

| median, and range | 555dafc | with all fixes |
| --- | --- | --- |
| a put over HTTP, one at a time | 6.0 ms (5.9 to 6.0) | 5.9 ms (5.5 to 6.2) |
| the same with a reservation | | 6.8 ms (6.2 to 7.4) |
| a move of 0.4 MB, to its purge | 1.22 s (1.14 to 1.30) | 1.58 s (1.41 to 1.64) |
| writing 1 GB in batches | 26.4 s (24.6 to 27.8) | 27.3 s (24.4 to 29.6) |
| a move of 1 GB, to its promotion | 5.3 s (4.8 to 5.7) | 5.8 s (5.2 to 5.9) |
| its rollback, after 1% was rewritten | 1.49 s (1.44 to 1.56) | 1.38 s (1.35 to 1.46) |
| from `expire` to the purge | 0.48 s (0.48 to 0.49) | 1.13 s (1.11 to 1.15) |

The purge and the small move lie outside the old range. Vouching (1000) is the likely cause, and was not measured alone. Every site vouched in these runs: **a purge that must gather was not timed.**

The largest costs in availability and space, each in its own file:

- The purge of a copy that 555dafc made, or on a stock ring, reads every replica, and waits while one is down (1000, 1131). Some cancels wait for room (1130).
- A node's first start after the upgrade reads all its data before it listens (1040).
- A retention is longer by the time in which no mover runs, and begins anew at the upgrade (1100).
- The archive of orders, the list of moves and the audit record grow without end (1085).
- After a site's reboot, its other rings come back only after the catalog's (1020).
