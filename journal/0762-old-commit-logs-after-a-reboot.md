# Old commit logs passed for a loss of power

**How it showed.** Case `old-commit-logs-and-reboot`. Two replicas get older copies of their commit logs alone, and reboot. The same segments are there, so the inventory is content, and the disks' generations are current, so the witnesses are.
The two caught up from their own site, and 200 acknowledged documents that the other site had were 404.

**Cause.** How far a segment was synced was known only in `run.dir`, and counted only without a reboot.

**Fix.** Four times a second, the node notes in its data folder how far the newest segment is synced (`CommitLogReach`). The note follows the sync, so no loss of power can leave the segment shorter. One that is shorter makes the disk damaged.
Older segments need no note: a copy that cuts one short lacks the next, which the inventory lists.

**Tests.** `DiskCheckTest.aCommitLogThatLacksWhatItHadSyncedIsDamagedAfterARebootToo`, `CommitLogCheckTest.aSegmentReaches…`, and the case.

**Cost.** Up to four more syncs a second, off the path of any write, and a new file, `reach`, which the last release ignores.

**What is left.** The writes of the last quarter of a second before the reboot.
