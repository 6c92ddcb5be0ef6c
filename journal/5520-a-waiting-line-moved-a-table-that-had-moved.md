# A waiting line moved a table that an operator had just moved

**Found by** an outside test. An archive plan was proposed, and the table was then confined to one site. The plan copied it to every site, within its cooldown.

**Cause.** Only a rebalance's lines knew the storage that their plan had seen.

**Fix.** From format level 7 every `because` ends with it, and the line is skipped if the table has another.

**Test.** `PolicyTest.aLineIsSkippedIfItsTableHasBeenMovedSinceThePlan`.
