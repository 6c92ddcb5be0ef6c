# Rollbacks back and forth piled up their facts

**How it showed.** `ExpiryTest.rollbacksBackAndForthKeepFewFacts`, which was expected to fail. Each rollback starts a retention, so a table that is rolled back again within each never had a purge, and every load of its facts grew.

**Cause.** Only a purge pruned the orders below it.

**Fix.** When every site has confirmed a rollback, its home prunes the run of orders below the latest two that moved the table between the same two copies and left it where they found it (`TableIncarnation.idleRollbacks`).
It first checks that the table's copies, retentions and version floor are the same without them. They are filed as usual, so their ids and keys are still answered. Should some come back, the latest two outrank them.

**Tests.** That test, which now also checks that every id is still found and that the old copy goes in the end. In one run of twenty the simulator's operators now cancel or roll back most of the time.
With that in every run, seeds 3000001 to 3000500 pruned such orders 60 times, and none failed.

**Cost.** A prune for every second rollback of such a series. Each site's baselines for them, two small rows a rollback, still stay until the next purge.
