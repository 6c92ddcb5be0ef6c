# One key held up its table's expiry

**Found by** a review (2715), and caused by 2712. Any failed round ended the sweep of its table in that group, so behind one key that always failed, each sweep got through a few hundred others.

**The fix.** A failure counts only against the keys that need the same groups, and by the time that it took. Those wait for the next sweep once their failures have held turns for a second in all. So one timeout still ends them, and one quick failure does not.

**The cost.** A silent mirror with several groups now costs the others a timeout for each of those that a group's keys go to, and not one.

**Test.** `DocumentExpiryTest` fails on the code before.
