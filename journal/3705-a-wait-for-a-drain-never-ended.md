# The wait for a drain never ended

**Found by** an outside test, after the node had died and been removed.

**Cause.** `node drain --wait` and `node add --wait` knew only their last stage.

**Fix.** They fail once the node has been on another course for ten seconds, and say which. Another server may need that time to hear of the change.

**Cost.** None.

**Test.** `ExitCodesTest.theWaitForADrainEndsIfItsNodeIsRemovedOrAddedAgain`, which failed before.
