# A deleted table needs its dead mirror

**Closed** by [1413](1413-a-deleted-table-that-cannot-be-read.md).

**How it showed.** An outside tester saw it by reading. A table is deleted while its mirror is live, and the mirror's ring dies. The export fails, although the primary is whole. No answer is wrong, but `retain` runs on.

**Cause.** An export reads every storage that was live, and a deleted table takes no cancel.

**Test.** `StoriesTest.aDeletedTableIsExportedThough…` is expected to fail.

**Tried.** An export that falls back on the primary alone. That test then passes, but in the story `a-deleted-tables-mirror-has-the-only-copy` the export silently lacks an acknowledged write. So it was not kept.
A safe one must first show that the primary has kept its disks, and that no site has served the mirror alone, as one of an earlier version may have. That was not tried.
