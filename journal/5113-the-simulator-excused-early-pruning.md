# The simulator excused early pruning

**Found by** a review, and by seed 3610000888 ([4780](4780-the-last-check-of-0-7-0.md)). In runs with a `keep` of 20 s, `BackupTraffic` excused the failed restore of every point but its own last, whatever its age. That hid early pruning, and was still too strict when the schedule had made later points.

**Fix.** A restore may fail only if its point had outlived `keep` by the true time when the restore was accepted, and the catalog shows a later point or the table was deleted. At the end it also restores every point that is still within `keep`, and the bucket freezes objects too.
