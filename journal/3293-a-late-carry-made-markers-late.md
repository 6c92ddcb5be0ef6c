# A late carry made old markers late

**Found by** an outside test: with no fault, a collection soon after other moves ended as `neverErased`. Two of six tables did in a rerun.

**Cause.** After its baseline, a collection hears the retained copies. Those wrote all their logged rows to the source without comparing. A marker that the source had from its fill was thereby logged, beyond the baseline, and the fill had to keep it.

**Fix.** A late carry compares first, and writes only what the keeper lacks. It had done so only below the floor.

**What failed.** I first compared only markers. Of 80 random chains of moves in the simulator, 25 had ended so, and then none. But the real case still failed in two of six tables: a deleted document from a retained copy logs its marker too.
My chains had deleted each key at once. The case has since passed twice.

**Cost.** One more call for each page of a late carry or a purge, and no write of the rows that the keeper has. Not measured.

**Tests.** The stories `a-collection-just-after-a-move-is-erased` and `a-retained-document-makes-no-marker-late` failed before.
