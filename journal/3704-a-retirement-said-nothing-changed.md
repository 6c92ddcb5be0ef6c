# A retirement said that nothing had changed

**Found by** an outside test. `site retire` exited with 3 if its token was revoked while it watched.

**Cause.** The watcher took only the verbs with its own `--wait` for ones that had changed something.

**Fix.** It goes by whether the verb has a `ChangeSession`, as every one that changes something does.

**Cost.** None.

**Test.** `ExitCodesTest.aRetirementWhoseWatchIsRefusedHasChangedSomething`, which failed before.
