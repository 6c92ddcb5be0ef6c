# No move ended during a lag

**Found by** an outside test: under a lasting lag of 30 s a tiny move stayed in `created`. [An earlier entry](1502-agreement-as-an-age.md) had admitted a part of it (K44).

**Cause.** Every call of a mover to another site had 5 s: for marks, for barriers, and for settling the catalog. The simulator's lag held up only calls between two storage nodes, so it never showed.

| option | why not |
| --- | --- |
| An hour for every such call | In a cut no step would say what it waits for, and a lost call would cost that hour |
| Double the timeout after each failure | A cut would raise it as much as a lag |
| Learn from the late answers of calls that have failed | In a cut they would all stay queued |
| **Measure the round trip with a few probes** | Built |

**Fix.** `PatientCalls`. A call that has timed out starts a probe of its node, of which at most four are under way. Later calls wait twice the measured round trip longer, and stop waiting once a probe is quick or the site is retired. Errands and a fill's parts tell the callee of that slack, which else gave their work up after 10 or 15 s. Servers do not take part.

**A wrong guess.** I first made only the barriers' and transfers' calls patient. The move then stood in `mirroring`, on the catalog, and one from another site in `queued`, on its size. Now it is every quorum that a mover or a node asks.

**Cost.** The first call to each node fails, and the measurement takes a round trip. With messages that take once to twice the lag, a move took under 50 lags, and one whose source is only in the other site over 150. If a site dies during a lag, calls to it fail only after two round trips. Movers and nodes of 0.5.0 keep their timeouts.

**Test.** `LastingLagTest`, at 30 s and ten minutes, in which movers' calls lag too. All of it failed on the first guess.
