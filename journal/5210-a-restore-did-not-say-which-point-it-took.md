# A restore did not say which point it took

**Found by** outside tests. Two restores that raced for one name both exited with 0, and one had the other's point. A dry run passed five restores that were then refused.

**Cause.** A table's status did not show its source, and nothing could look a point up beforehand.

**Fix.** The status has `restoredFrom`, and `GET /v1/tables/T/point` finds a point. Both commands look it up first, show it, and ask for it by its id. A restore fails if its table ends with another source. Its dry run also looks up the placement and the name.

**Cost.** One more lookup in the bucket for each command.

**Test.** `BucketBackupIT`, and `JobsTest.aRestoreOfTheLatestPointIsRepeatedAfterALaterOneAndShowsWhichItTook`.
