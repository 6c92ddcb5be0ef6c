# Progress counted half of the work

**The problem.** Under a greatest rate, a move showed 100% halfway, since only its copy counted and not the comparison that follows. A batch counted only bytes, and showed 100% with 2,055 of 5,000 tables promoted.

**A move** now counts both passes as half each, from the checkpoints that they already wrote. That alone was not enough. In the simulator, at 10 kB/s, the fraction stood at 0.49 for the whole second half: a pass takes a sample of 1 MiB before its first checkpoint. With the sample bounded by a second of the rate, it rises evenly. On a real node, 20 MB at 1 MB/s took 39 s, and the fraction was furthest from the share of the time at 93% after 38 s.

**A batch** weighs each move as 2.5 MB, as the estimate of its duration does. With one table of 4 MB moved and nine tiny ones left it shows 23%. The lesser of the two shares, of bytes and of tables, was not chosen: a batch of one large table would show 0% to its end.

**The rate still covers both passes**, so a table moves at half of it. To charge each pass half would let a copy send twice what the operator allowed, and to leave the comparison free would lift the limit from reads that load the nodes. Neither was built. [1433](1433-a-rate-is-how-fast-tables-move.md) reversed this.

**`waitingFor`** names the retention after a promotion, as the runbook says, while the API's page suggested that it would be null by then. Programs already read that text, so it stays, and the new `promotedEverywhere` answers what they wanted to know.

**`plan rebalance`** compared placements, though those of one ring share its disks, and took any move that helped by a single byte. It now compares rings, and wants the destination to end 5% of the fair load below where the source began. The move back then needs the loads to change by twice that.
