# A frozen server read an old copy

A review named this (K21, [2711](2711-what-no-local-quorum-can-mend.md)), and the guarantees had assumed it away. A hypervisor can pause a machine with both of its clocks. If a whole move passed meanwhile, the server woke with a lease that seemed to hold, and answered from the old copy until its next renewal.

**Fix.** Every answer of a replica already has its clock, and a request checks its lease after the answers. `MissedTime` keeps how far each node's clock was ahead at its last answer. If both of a quorum have gained, that much time was missed, and the lease counts it. The three copies of "either clock ends a lease" are now one, `LeaseStart`.

| other option | why not |
| --- | --- |
| Compare the replicas' clocks with the server's | Two wrong clocks would end every lease for good |
| Nodes refuse a view that is older than a promotion | Every promotion and rollback would need the old copy's nodes, and a move off a dead ring could not end |

**Cost.** Two lookups for each quorum. If two replicas' clocks are set ahead at once, requests wait up to half a second for one renewal.

**What is left.** The pause is missed if a replica's clock has gone back by as much since it was last asked. No answer then differs from a run without a pause.

**Tests.** The story `a-frozen-machine`, which breaks P2 without the fix, and `MissedTimeTest`. The checker also asks what a server with a lease *could* return. That question has no sense for one lease after this new fault, as the read would end the lease, so it judges only real answers there.
