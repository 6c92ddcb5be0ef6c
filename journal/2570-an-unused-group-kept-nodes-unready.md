# A group that nobody used kept nodes of every site from being ready

**Found by** the simulator: seed 4 of a7cf3ff3, with "east-cold5 is still ARRIVING".

**Cause.** A ring had grown, and two groups were founded on west-cold2 half a second after it died for good. Their replicas in west waited for it, and those of the other sites for west. No table could use the groups, but they kept all their nodes unready. So none finished arriving, which also stops the making of groups. The full disks and the recent changes to joins, which we suspected, were not what anybody waited for.

**Fix.** A replica does not count for its node's readiness while it does not vote, knows no shard, and the catalog says that no placement offers its group. If the catalog does not answer, it counts. The replica's own report is unchanged, and so is the rule for voting.

**Rejected.** Replacing the dead node unasked, or joining without it, because its neighbours never met it: two emptied disks say the same (2060). Letting only the arrival end: the nodes would stay unready.

**Cost.** While it has such an empty replica, a node reads its placement's offered groups at each look at the catalog. Its readiness may lag behind an offer by one lease. The groups themselves still wait until the dead node returns or is given up.

**Test.** `UnusedGroupsTest.theOtherNodesAreReadyAndFinishArriving` stays at `ARRIVING` without the fix. The new reads shift every seed, so seed 4 was also played on a7cf3ff3 with the fix held back for each node's first 90 s. Its trace was the same up to the stall, then all three arriving nodes settled, and every promise held.
