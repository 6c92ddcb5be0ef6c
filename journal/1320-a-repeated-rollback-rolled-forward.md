# A repeated rollback rolled forward

**How it showed.** An outside tester suspected it, and a scripted server showed it. `decant move rollback TABLE -y`, run again after its answer was lost, cancelled its own rollback and exited with 0. That orders the table back to the storage that the operator wanted to leave.

**Cause.** Without an id the command takes the latest move, which by then is the rollback. Its idempotency key is that move's id, so it is a new one.

**Fix.** Without an id the command undoes no cancel, rollback or replacement. If that one leaves the table where it is, the command shows it and sends nothing. Otherwise it refuses, and gives the command with the id.

**Tests.** `ExitCodesTest.aRollbackThatIsRepeated…` and `aCancelThatIsRepeated…`. Both failed before.

**Cost.** To undo a rollback takes its id. `move status` shows the command.
