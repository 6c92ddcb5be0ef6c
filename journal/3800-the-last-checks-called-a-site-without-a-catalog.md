# The last checks called a site that had no catalog yet

**Found by** CI: seed 21 on 9dad3b40 and b2096654.

**Cause.** The simulator's own. A site was retired by two others while it was being added, and went on joining the third. No wait after the faults covered such a site. A step of the last checks read its catalog 16 s after the faults' end, and crashed. The catalog voted at 36 s, and the site served at 49 s. Its first copy had been cut short when the checks stepped the clocks, which ends a node's lease.

**Wrong guesses.** 3708 added a wait that also left that site out. It was then taken for the stall of 3624.

**Fix.** The checks wait for that site's catalog, as long as for any other, and fail if it never answers. A review by someone else found that as strict as before.

**Cost.** None.

**Test.** Seed 21, which failed before.
