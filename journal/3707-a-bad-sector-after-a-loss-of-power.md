# A bad sector after a loss of power kept a group down

**Found by** a review of 3502, which caused it.

**Cause.** The unreadable replica waited for voters, and its rebooted neighbours could not vote before they had met it.

**Fix.** It is also set aside if all its neighbours answer.

**Cost.** Errors that strike replicas one after another can set each aside.

**Test.** `UnreadableFoldersTest.oneIsRebuiltAfterALossOfPower`, which failed before.
