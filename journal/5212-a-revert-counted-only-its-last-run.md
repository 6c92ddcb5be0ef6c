# A revert counted only its last run

**Found by** an outside test. After a mover's death, 30,000 documents were back, and the result said 21,732.

**Cause.** The counts were in memory, and the next run found the earlier writes equal.

**Fix.** A page is counted, and the counts and the place stored, before its keys are changed. The next run goes on from there, and does not count that page again.

**Cost.** A write to the catalog for each page that differs. A key that a client changes while a mover dies on its page can count as put.

**Test.** `JobsTest.aRevertCountsWhatAMoverThatDiedHasWritten`.
