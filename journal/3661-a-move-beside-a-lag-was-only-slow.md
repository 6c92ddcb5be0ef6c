# A move beside a lag was only slow

**Found by** an outside test: with 15 s of lag on its target's ring, a move had not reached `copied` after 100 s.

**No bug.** `cluster lag` holds up only what crosses between sites, both ways, so a round trip takes 30 s. A move takes several in turn, and one to [measure the lag](2504-no-move-ended-during-a-lag.md).

On two real sites, with one node in each ring and the lag never ended, an idle table and one under puts were both `mirroring` after 98 s and `purged` after 159 s. No put failed. From 10 s to 48 s the status named the node that had not answered. `LastingLagTest` covers lags of up to ten minutes.
