# Failures that were blamed on load (K72, K73, K77)

**Found by** a review of the journal. I had none of those runs' logs. So a cause is *shown* here only where a test has the same symptom, and fails without a fix. Each run below was made once, on three cores.

| failure | cause | how sure |
| --- | --- | --- |
| `founding-twice`, `tokens-run-out-for-good` | Two bugs, each with a test ([1660](1660-the-cases-about-sites-on-the-own-store.md)) | Shown |
| `upgrade-from-stock-rings`, the short `paused-node`, the client that hangs up | A message that left out the copy, a check that came before the movers' next look, and one draw of the simulator ([1761](1761-the-first-whole-runs.md), [2140](2140-the-last-check.md)) | Traced then, and none was load |
| `power-loss-control` said UNSURE | It read moving tables, whose shards its careless nodes can lose. It now reads only a table that was filled while they synced ([1960](1960-a-control-that-rested-on-luck.md)) | Inferred. This form passed at its first loss of power |
| `power-loss` saw damage | A log's torn tail ([2810](2810-tests-for-earlier-fixes.md)) | The symptom is shown |
| Lapsed leases in the long `paused-node`, and in `power-loss` for 120 s | Calls of 1.6 s ended a lease for as long as they lasted ([3260](3260-slow-calls-ended-a-lease.md)). The first had a p99 of 2.7 s before any fault | The symptom is shown. In the second, calls also passed 5 s, which no fix covers |
| `new-credentials`: 503 after a node's return and a neighbour's stop | The returned node lacked a fill ([2545](2545-ready-without-its-shards.md), [2886](2886-an-unfilled-replica-seconds.md), [3261](3261-a-death-beside-a-rejoined-replica.md)) | The symptom is shown. Its failed handshakes are not, and it was not played |
| `a-site-returns-from-a-power-cut`: 51 s of 30 | Its server took 26 s to start, beside two other clusters on two cores | Alone it served after 23, 25 and 23 s |
| `upgrade-goes-back`: 396 failures | A site's only new node and its Cassandra were both silent for 25 s, so the cause lay outside either | Inferred. It now failed 0 of 7,457 |
| `soak` had no first move | Its threads ran for 432 s, and waited 6,621 s for a core | Measured then |
| 521 failures after `add-site`, and those after a node's kill | **Not shown.** [2061](2061-the-long-runs-of-nodes-and-sites.md) could not reproduce the first, and the second's reasons were never recorded | Not played |

The short `new-credentials` was later played once on bc365a1b, with seven cores to itself. None of its 31,917 requests failed. That does not show the cause of the earlier handshakes' failures.
