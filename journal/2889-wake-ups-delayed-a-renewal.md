# Wake-ups delayed a lease's renewal

**Found by** an outside test: 80 of 32,173 requests failed for lapsed leases amid 8,000 creations on full cores (K41, [1640](1640-eight-thousand-creations.md)).

**Cause,** as far as it was found. A renewal takes up to three calls in a row, and the lease runs from before the first. So two renewals must fit into 10 s. But a server that movers had woken first read the logs, and perhaps wrote a heartbeat, even if its renewal was overdue. Amid creations it is always woken.

**Fix.** A renewal that is due goes first.

**Cost.** A handshake that meets a renewal takes up to three calls more.

**What stays.** A lease still lapses once the catalog's calls take about 1.6 s each: `andOverSlowerOnes` is expected to fail. Renewals that overlap would double that, and add calls just when the catalog is slowest. The 8,000 creations were not played again, so I do not know how many of their lapses this explains.

**Test.** `SlowNodesTest.aServerThatIsWokenAllTheTimeKeepsItsLeaseOverSlowCalls`, with calls of 1.4 s, fails without the fix.
