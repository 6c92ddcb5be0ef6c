# Restores that waited for a cut held up the others

**Found by** an outside test. A mover runs 256 restores at a time. In a cut, those that were whole in their own site kept their places, and 44 of 300 tables were not filled.

**Cause.** One run both filled the table and waited for the other sites.

**Fix.** The wait is a run of its own, with 256 places of its own. A guest's restore still keeps its place, as it serves nothing before the barrier.

**Cost.** One more poll before the other sites serve the table.

**Test.** `JobsTest.restoresThatOnlyWaitForASiteHoldUpNoneThatCanBeFilled`.
