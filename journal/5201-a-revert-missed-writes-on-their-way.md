# A revert missed writes that were on their way

**Found by** an outside test, and a review. Under a lag it said `done`, and afterwards both sites had none of the point's 300 documents.

**Cause.** It compared the point with its own site's copy at once. The other site's earlier writes came later, and beat even the keys that it had put back.

**Fix.** It passes a barrier before it reads, and so does a dry run. It reads again if a site is retired meanwhile.

**Cost.** See [5200](5200-a-revert-claims-its-table-in-every-site.md).

**Test.** `JobsTest.aRevertUndoesWhatAnySiteWroteBeforeAndNothingThatOneWritesAfter`.
