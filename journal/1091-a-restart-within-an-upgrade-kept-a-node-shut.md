# A restart within an upgrade kept a node shut

**How it showed.** An outside tester of the fix of [1020](1020-an-old-ring-took-a-retired-sites-rows.md) found it, in the case `restart-within-the-upgrade`. A node of a ring without the catalog was killed during its first catch-up after 555dafc. It then waited for a word that no old server or mover gives, and the upgrade stalled.

**Cause.** The note in `run.dir` tells that an upgrade has ended. It was written once the node knew who is retired, long before it had caught up.

**Fix.** A node that is being upgraded writes no note until it has caught up. Its fences are in its schema meanwhile, as they were under 555dafc.

**Test.** `FenceGapsTest.aNodeThatRestartsWithinItsUpgradeDoesNotAsk`, which failed before. The case timed its kill by that note, so it no longer reached its point. A copy that killed the node as its repair began passed on the old code too. One that first holds the repair up for 2 s fails there, and passes now.

**Cost.** None.
