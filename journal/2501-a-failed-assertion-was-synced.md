# A change whose assertion had failed was synced

**Found by** a review. `WriteQueue` took whatever a change threw for a refusal, and synced what it had changed until then.

**Fix.** Only `Unavailable` is a refusal. Anything else is reported as a bug and ends the replica's run before the sync, so the next run reads its state from the disk again.

**Cost.** The other changes of that sync fail too. Undoing one change alone would have needed a second account of all that a commit touches.

**Test.** `SingleReplicaTest.aChangeThatMeetsABugIsNotSyncedInPart`, which loses a row without the fix.
