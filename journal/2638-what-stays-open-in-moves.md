# What stays open in moves

All were found by reviews, but the first.

- **Repairs that take over four minutes** (seeds 510000969 and 30007000 of 7a7b6a39, K32). Barriers on the shared catalog kept failing between all sites, for lack of coverage, while its replicas went on comparing it in full. In the first run its log holds 10 kB and a page 300 bytes. I infer that a comparison outlasts the log, so that the next has to begin. My first guess, that a barrier waits for a vector which is lost, was wrong.
- **An old copy that loses a collected marker while it is live** (K4). No disk has the deletion then, as in a table that never moves. But a rollback could still refuse, if its copy's replicas knew what they must have before they vote. Another look by the mover would only narrow it. `AssumptionsTest` has it.
- **A deleted table's retention between two probes** (K11). A probe now asks every group of the table, and not 64 shards. An outage that falls between two probes still counts.
- **A refused idempotency key beyond a cut** (K22). A move must be taken in a cut, and a site cannot know there what another has refused. Only refusing keyed moves in a cut would end that.
- **An erasure that waits for a dead node or a feed** (K47). The node has the keys, and the feed has not had the deletion. The status names both.
