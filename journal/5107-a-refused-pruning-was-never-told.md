# A refused pruning was never told

**Found by** a review and an outside test. With keys that may not delete, a point left the list, its erased documents could still be restored, and no log, metric or status said so.

**Cause.** The catalog's row went before the objects, and the mover dropped the failure.

**Fix.** A point is listed until its manifest is gone, and a chain is recorded until its objects are. Whatever stops a pruning is logged as `pruning-failed`, and shown as the backup's `pruningProblem`. Two failures in 13 hours fire `DecantBackupNotPruned`.

**Cost.** Points that 0.7.0 dropped from its list in this way are reported as unknown, and an operator deletes them.

**Test.** `PointsTest.aPointIsListedUntilItIsGoneAndARefusalIsTold` fails without it.
