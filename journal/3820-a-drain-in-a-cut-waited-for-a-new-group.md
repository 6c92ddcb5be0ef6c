# A drain in a cut waited for a new group

**Found by** `machines-to-the-letter`, which failed once in CI and left no log. The simulator played its steps with 200 timings, and the drain stood still in 11. The case failed in the same way once a lag had widened that moment, and its cut was aimed there.

**Cause.** A few seconds after an added node has settled, its placement gets more groups. Their first replicas join beside each other, so in doubt, and must hear every other site. If a cut began just then, they did not vote until it ended. A drain moves a replica only while its neighbours vote.

**Fix.** A first holder stops waiting for other sites if it is empty, its node has run since before the group was made, and no placement offers the group. It has forgotten nothing, and no table is there. It still meets both neighbours, and an offer still needs a quorum in every site.

**Not chosen.** Making the groups later would only have moved the moment.

**Cost.** None. A node notices at its next look at the catalog, so within a lease. If two of the group's nodes restart before that, it waits for the other sites, as after a loss of power.

**Test.** `MachinesTest.aDrainEndsInACutThatBeganWhileItsRingGotMoreGroups`. Both of its moments failed before. `UnusedGroupsTest` had a replica in east that waited for west. That one now votes, so the test's node also arrives in west, where one still waits.
