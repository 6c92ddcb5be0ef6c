# The simulator excused early pruning

**Found by** a review, and by seed 3610000888 ([4780](4780-the-last-check-of-0-7-0.md)). In runs with a `keep` of 20 s, `BackupTraffic` excused the failed restore of every point but its own last, whatever its age. That hid early pruning, and was still too strict when the schedule had made later points.

**Fix.** A restore may fail only if its point had outlived `keep` by the true time when the restore was accepted, and the catalog shows a later point or the table was deleted. The bucket freezes objects too.

That was not enough: with a pruning that kept points for a tenth of `keep`, all 20 seeds of CI still passed. Refusals during a run were not looked at, and by its end every point but the last had outlived `keep`. Now those refusals count, and a run ends with two points and half a `keep`, and then restores every point that is still within it.

With that, two of those 20 seeds fail on such a pruning. The real one passed the 100 from 1000000000 on.
