# A notification ahead of its facts

**How it showed.** The story `a-held-move-loses-its-destination` failed with seed 2, once other changes had shifted its timing: a cancel took 18 s instead of 10, and clients failed meanwhile.

**Cause.** One site had waited 10 s for the other. The notification then came before the confirmation that it announced, the mover looked in vain, and rested for as long again as it had waited.

**Fix.** After a look that a notification caused, a table that is under way is looked at once more after the shortest rest. The story is unchanged.

**Cost.** At most one more read for each notification.
