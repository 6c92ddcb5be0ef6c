# A late carry made old markers late

**Found by** an outside test: with no fault, a collection soon after other moves ended as `neverErased`. Two of six tables did in a rerun.

**Cause.** After its baseline, a collection hears the retained copies. Those wrote all their logged rows to the source without comparing. A marker that the source had from its fill was thereby logged, beyond the baseline, and the fill had to keep it.

**Fix.** A late carry compares markers first, and writes only those that the keeper lacks.

**Runs.** Of 80 random chains of up to five moves, cancels and rollbacks in the simulator, 25 ended so before, and none after.

**Cost.** One more call for each page of a late carry or a purge that has a marker.

**Test.** The story `a-collection-just-after-a-move-is-erased` failed before.
