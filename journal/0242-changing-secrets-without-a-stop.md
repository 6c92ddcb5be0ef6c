# Changing secrets without a stop

**Problem.** A node took one storage secret, and every process trusted one authority, so to change either meant stopping everything. Tokens never expired, and two could share a name.

| option for the secret and the authority | verdict |
| --- | --- |
| reload files in a running process | five places hold them (CQL, internode, the bulk port at both ends, HTTP), each needing its own reload, and connections opened with a stolen secret would stay open |
| always accept a spare | one round fewer, but the spare lies on every node beside the secret that leaked |
| **accept two for a while, with three rolling restarts** | one counter in the secrets' folder says which generations are used and accepted. It costs three restarts of every node |

**The runs** of `new-credentials`, short form, on a machine shared with other clusters (load averages of 40 to 145 on 32 cores):

| run | outcome |
| --- | --- |
| 1 | Step 1: 0 of 47,427 requests failed. Then it hung: the local cluster's readiness probe trusted only the old authority. The server was ready |
| 2 | 0 of 56,135 failed, and no violation. It failed at the very end, where the check for unpurged rows came without a password |
| 3 | **168 of 28,469 failed in step 2, and 122 of 33,535 in step 3**, against a limit of 0.1%. Stopped before its end |
| 4 | Passed: 0 of 70,269 failed, 493 moves, 135,933 reads and 24,668 writes checked. Its first 21 s, before any restart, had a median of 7 s, which we did not look into |

Run 3 was no fault of the rotation. A restarted server opened its port first, and in one case reached storage 5 s later; clients that came meanwhile got 503.
Any rolling restart could do that. A process now opens its port when it is ready, or after 30 s, so those clients are refused and go to another server. Run 4 had that change,
but also a less busy machine than run 3, so it does not prove it.

**Names.** Requiring every site would make them unique always, but then a site that is cut off could revoke a leaked token and not replace it. An issue
writes, reads at every site if it can, and revokes itself on seeing a rival. Only the two sides of a cut can issue one name twice, and their answers say `"everywhere": false`.

**A prefix.** `/metrics` is refused. The console needs `/v1/status` on every page, so that keeps the names of sites and placements and nothing else.
Storage errors and a move's `waitingFor` name nodes, and are blanked by a pattern, which would miss a host name that has no port.
