# A torn commit log could look like a damaged one

**How it showed.** By reading, beside [the runs with torn sectors](0867-torn-sectors-failing-logs-and-a-large-ring.md), which did not meet it. After a loss of power a disk would count as damaged, and a ring's only node would not start.

**Cause.** `CommitLogCheck` takes a bad section for a torn one only if it is the last, since one sync ends before the next begins. But each writer leaves a wake-up for Cassandra's thread that syncs.
On one that is left over, the thread ends a section without writing it. The next sync writes two, and a loss of power can keep the second and tear the first.

**Fix.** A patch has every such wake-up sync what it finds.

**Test.** `PatchesTest.aSectionOfTheCommitLogIsSyncedBeforeTheNextBegins`.

**Cost.** An entry is now and then synced a moment before its writer asks, which may take one more sync. Not measured.
