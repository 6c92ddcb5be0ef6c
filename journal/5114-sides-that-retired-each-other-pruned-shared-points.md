# Sides that had retired each other pruned shared points

**Found by** the simulator. Two sites retired each other in a cut, and so became two clusters, which must not harm each other. One deleted an outlived point that the other still kept as a live table's latest.

**Cause.** Each side hears all of its own sites, knows the bucket's claim, and has the records of all earlier points.

**Fix.** After a retirement, a backup that is older than that is pruned only once an operator has run `decant bucket claim`. The backup says so, and its alert fires.

| the options | why not |
| --- | --- |
| Wait for some hours | The other side may retire this one at any later time |
| Each side leaves a note in the bucket | The same, and the other side may not reach the bucket yet |
| Hold only the points from before the retirement | A point that was open at the cut goes on in both sides, so each chain would need a time too |

**Cost.** One more step in the runbook. Until it is taken, the bucket grows, and erased documents stay in it.

**Test.** `PointsTest.sidesThatHaveRetiredEachOtherPruneOnlyOnAnOperatorsWord` fails without it.
