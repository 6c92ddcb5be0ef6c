# A deleted table's retention ran on through outages (K11)

**Found by** a review ([1413](1413-a-deleted-table-that-cannot-be-read.md)). The API says that time does not count while the table cannot be read. Probes were up to a minute apart, and all between two answered ones counted.

**Fix.** A mover looks every 2 s at each group that has one of its deleted tables, and at the catalog. The time between two probes counts only if every look found a quorum whose replicas had voted at the look before, in the same run.
So a restart is seen however short it is, and also by a mover that was paused. A freeze or a cut is seen once it outlasts a call's 5 s, before which no read fails either.

**Cost.** Three small calls every 2 s for each such group and mover, however many tables lie there. An outage takes its whole interval out of the count, so it can prolong a retention by two minutes more than it lasted.

**Not seen.** A freeze of the nodes that lies wholly within a pause of the mover.

**Tests.** `MoverWaitsTest.outagesBetweenProbesDoNotUseARetentionUp` failed before, in both forms. `aRetentionStandsWhileOnlyTheLastGroupOfItsTableIsDown` is for the earlier fix, and failed with a probe that asked only the first group.
