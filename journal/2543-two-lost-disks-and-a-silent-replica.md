# After two lost disks, a site answered without a write that a silent replica had (K17)

**Found by** a review, which compared 0.2.0's tests with their successors.

**How it showed.** A site acknowledged a write, which reached one replica elsewhere. That fell silent, and the site lost two disks. It then answered 404.

**Cause.** A join in doubt took what two voters of each other site had. It could not ask for all three, as it did not tell lost disks from a loss of power, and among 4,500 nodes some are always dead.

**Fix.** `LossSigns`: a disk was empty, had forgotten a term, or its log ends before a position that some replica has seen. A replica keeps these with its terms until it votes, since catching up and restarting would cover them, and tells them to whoever joins it. With two such disks, a join hears every replica elsewhere, or an operator's word.
A group without a shard or an entry anywhere is new, and so is a replica whose node has run since before its cluster or site was made.

**What failed.** Taking an empty vector for a new group missed the table whose only write was on the silent replica.

**What is left.** Disks that were put back to a moment after which no replica that answers has seen anything leave no sign. Nor does a neighbour that still runs 0.5.0.

**Cost.** Such a group is down in its site while any of its replicas elsewhere is, until that is replaced. It also stalled new sites: see [2550](2550-a-new-site-waited-for-a-dead-node.md). Each join syncs once more.

**Tests.** `JoiningTest.twoDisksThatLostRowsWaitForEveryReplicaElsewhere`, `aPlainLossOfPowerWaitsForNoDeadNode…`, and the story `a-site-that-lost-its-disks-waits-for-every-replica`. The simulated operator gives the word only for a group that did lose two disks, beside a node elsewhere that is dead for good.
