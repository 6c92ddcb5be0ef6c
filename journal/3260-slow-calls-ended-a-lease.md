# Slow calls to the catalog ended a lease (K41)

**Found by** an outside test ([1640](1640-eight-thousand-creations.md)), and left open by [2889](2889-wake-ups-delayed-a-renewal.md). A server lost its lease, and failed requests, once each call took about 1.6 s.

**Cause.** A renewal was up to three calls in a row, and began only after the last one, or an answer to movers, had ended. So six calls had to fit into 10 s.

**Fix.**

- A renewal begins four times in a lease, whatever is under way.
- Its heartbeat and its read go out together. The read had to come second because a mover passes over a server whose heartbeat has stood still for a lease. If each heartbeat was stored within a lease of the sending of an earlier one, no mover can have done so. Otherwise the server reads again.
- A renewal that overlaps another reads the busy logs beside their heads, and not after them.

| lapses in a minute of creations, with calls of | 2 s | 3.5 s | 4 s | 4.4 s | 4.8 s |
| --- | --- | --- | --- | --- | --- |
| before | 9 | | | | |
| together only while the *lease* held | | 0 | 17 | 17 | |
| and reading ahead | 0 | 0 | 0 | 18 | 18 |
| together while the *heartbeats* have no break, as built | | 0 | 0 | 1 | 1 |

The first form never recovered from one lapse. The one that is left is taken to come as the calls slow down, when a log is new to the server and takes two calls. At 5 s a call fails, and so do requests.
A longer lease for slow times was not built: a catalog that has lost its disks outwaits only its nodes' own.

**Cost.** No more calls while they are quick. While they are slow, renewals stay as frequent as ever, where they used to thin out, and each reads once more for each mover that is announcing. Movers and formats are unchanged.

**Tests.** `SlowNodesTest.andOverSlowerOnes` was expected to fail with 2 s, and now passes with 4 s. `ServerLeaseTest` pins when a read counts. The 8,000 creations were not played again.
