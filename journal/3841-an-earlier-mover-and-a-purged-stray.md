# An earlier mover took a purged stray for a table's copy

**Found by** a review of [3590](3590-stray-rows-ended-every-erasure.md), which caused it. With the rule of 46c04512 put back in `EarlierCopies`, `StrayCopiesTest` showed a move as `erased` beside a stray's saved documents. It also showed a table that served a stray's row, from a replica that had been away.

**Cause.** That release takes a purged shard of nobody's for the table's own, as nothing purged one then. Amid a rolling restart, a new mover can purge it and an earlier one go on.

**Fix.** A mover's run ends in `s`. No stray is purged in a site that has a run without it. An earlier mover looks only at its own site's replicas, and ends the move as `neverErased` as before.

**Cost.** A read of the catalog for each such purge. An earlier mover that was killed holds it up for ten minutes. One that is started after the purge is not covered.

By reading, 3591, 3592 and 3622 need no such guard. An earlier mover only saves more, or waits longer.

**Test.** `StrayCopiesTest.noneIsPurgedBesideAMoverOfAnEarlierRelease`, which failed before. It forges the run: no earlier release was run.
