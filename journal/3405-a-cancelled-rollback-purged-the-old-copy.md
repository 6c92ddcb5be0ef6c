# A cancelled rollback purged the old copy

**Found by** an outside test, with no fault. A table moved with `retain` 1h, and its rollback was cancelled just as it was promoted. The old copy was purged within seconds. No document was lost.

**Cause.** The cancel's server had not seen the promotion, so the cancel retained nothing itself, and only spared the copy for the first move. The promotion then ended that move's retention, as any rollback does.

**Fix.** A rollback ends no retention that a higher order, to another copy, has spared. It costs nothing. An earlier release's mover still purges the copy.

**Tests.** The story `a-cancel-crosses-a-rollbacks-promotion`, which failed before. `RetentionChecker` had the same mistake, and is now as strict.
