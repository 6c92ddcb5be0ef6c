# A guest's move stalled under a lag

**Found by** CI and by an outside test. [3890](3890-a-guests-feed-passed-over-a-lost-log.md) caused it. A move off a placement of one other site stayed at `mirroring` while that ring's link lagged by 3 s each way.

**Cause.** The guest's mover now asked for that site's marks by a call that was made for feeds, and had a fixed timeout.

**Fix.** That call outwaits lags in movers, as all their others do. Servers keep their timeouts.

**Cost.** None.

**Test.** `LastingLagTest.aTableMovesFromTheOtherSiteToBoth`, which failed before.
