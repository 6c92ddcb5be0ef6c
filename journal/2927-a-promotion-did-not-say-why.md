# A promotion did not say why it needed its dead source (K37)

**Found by** a review. Three waits stay, since safety needs them. A move names its dead destination, and a cancel the site that is cut off, as they did before.
A promotion whose mirror had rebooted named only the dead ring, which the runbook says it can do without. It now also says that nothing else shows that the mirror has kept its rows.

**Tests.** `MoverWaitsTest` has all three. `aPromotionSaysWhyItNeedsItsDeadSource` failed before.
