# A long step lost a retention's count

**How it showed.** An outside tester of the fix of [1100](1100-two-movers-clocks-cut-a-retention.md) found it, in the case `a-long-step-loses-the-count`. A later move stayed in one step for longer than an earlier one's `retain`, and the movers were restarted. The earlier copy was then kept for almost all of its time again. Nothing ended early.

**Cause.** Only the look between two tasks wrote checkpoints.

**Fix.** So does the watchdog of a task, which loads the facts every 10 s anyway.

**Test.** `ExpiryTest.aTakeoverInALaterMovesLongStepLosesLittleOfARetention`, which failed before.

The same tester saw an upgrade from 555dafc begin every count anew (`upgrade-restarts-retentions`: 130 s took 195). That stays, as a cost of 1100: to trust the old wall clock's time would bring its bug back.

**Cost.** The write a minute of 1100 goes on during a step.
