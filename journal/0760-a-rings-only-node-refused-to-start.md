# A ring's only node refused to start once a file was gone

**How it showed.** Cases `held-move-promotes-a-damaged-mirror` and `rollback-to-a-damaged-copy` never got to their point. Each deletes the SSTables of a ring's only node, and the node did not come back.
All its other tables were down with it, and so was the move that would have filled the copy again.

**Cause.** The inventory (0521) refused such a start, though nobody could give the files back. So did the check of an SSTable whose data alone was gone.

**Fix.** The node starts as damaged, with a new change log, as it does on an empty disk. It refuses only where the start would destroy something: a damaged file that is the only copy,
or a commit log that would be replayed with a part of the schema, and then deleted.

**Tests.** `DiskCheckTest.aRingsOnlyNodeStartsAsDamagedWithoutWhatNobodyCanGiveBack` and `…DoesNotReplayItsCommitLogWithPartOfTheSchema`, which replace `…DoesNotStartWithoutAListedFile`.

**Cost.** If that node held a table's only copy, the lost documents are 404, as in the last release (exception X2 in `docs/promises.md`).
