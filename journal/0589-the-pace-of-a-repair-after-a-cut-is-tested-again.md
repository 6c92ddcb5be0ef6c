# The pace of a repair after a cut is tested again

**How it showed.** [Journal 0495](0495-the-last-check-again.md) judged the successor of `theRepairAfterACutBeginsWithNoBurst` weaker: it bounds the keys on offer, where the old test bounded a rate.

**Cause.** The pace had moved from the mover into the nodes' budgets, which the simulator does not have.

**Fix.** `ChangeLogCases.theRepairAfterACutBeginsWithNoBurst` bounds the rate where it is now set, on real nodes. With a share of 1%, the first push after a rest may carry 200 rows a second for each core.
On two cores that is the old test's 400. It demands only a least time, so a slow machine cannot fail it. The simulator's test of the keys on offer stays.

**Seen.** On a busy machine, with nodes of 8 cores, it failed at 1,734 rows a second of 1,600 when a push was charged to no budget. With only the charge for each row sent taken out, it still passed. So it is sharp on few cores, and blunt on many.
