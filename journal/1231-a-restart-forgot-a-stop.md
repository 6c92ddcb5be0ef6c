# A node that started again forgot its SIGTERM

**How it showed.** In the review's case `sstable-deleted-while-running`, on an overloaded machine, a node once did not stop within 120 s ([1151](1151-the-runs-after-the-testers-fixes.md)). Its logs were not kept.

**Cause.** A node that finds damage starts again in the same process, and did so in the middle of a stop too. The new run knew nothing of the signal. In that case the first pass over the SSTables is due 20 s after the start, and in a later run the stop ended some 5 s before that.

**Fix.** `ProcessRestart` first leaves SIGTERM, SIGINT and SIGHUP to the kernel, which ends the process at a later one. Then it waits until the JVM has acted on each signal that it had caught, and ends the process if one of those was among them. The disk is marked as damaged by then, so the next start catches up.

**Test.** `ProcessRestartTest.aProcessThatWasToldToStopEndsInstead`, and the case `by-hand/a-restart-forgets-a-stop`, which makes the pass and the signal meet. Both failed without the fix.

**Cost.** Such a stop is not a clean one, and exits with 100. The check knows the JDK's name for a signal's thread, which the test holds it to.
