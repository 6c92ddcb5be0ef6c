# A machine that is resumed with its memory

**Fixed but for its first moment, which cannot be.**

**How it showed.** `CatchUpSimulationTest.aMachineThatIsResumedFromAnOldSnapshotCatchesUp`, which was expected to fail. A snapshot of a running machine is resumed. No process starts, so nothing judges the disk, and the node voted without its later writes until a repair.

**Cause.** Witnesses were asked only at a start. Later they were only told, and since the generation follows the clock, a resumed node overtook them at its first tick.

**Fix.** A `RollCall`. Four times a second a node calls out a number to each near witness and to one far one, and the number rises only by an answer. A witness that has heard a greater one shows that this run was put back. The node then starts again as damaged.
So no length of a cut, and no clock, hides it.

The numbers are kept in memory. On a witness's disk, one bad byte would stop the dozen nodes that it witnesses. ([0853](0853-a-witness-forgot-the-roll-call.md) has changed that.)

**A wrong guess.** A new run simply went on from its witness's number. The simulation then accused honest nodes: a dead run's call can reach a witness that has itself restarted, after the new run has gone on from zero. A run now begins no lower than the time of its start. Only a needless catch-up rests on that clock.

**Tests.** That test, now a plain one, `alsoIfItHasStartedAgainSince…` and `noOtherFaultPassesForThat`. They run the real `RollCall`. No test resumes a real machine.
Once, by hand, a real node was made to send a call and forget it. It was found out within 70 ms, started again as damaged, and caught up.

**Cost.** Up to 20 more echoes a second for each node, 12 in a site of three. A node of an earlier release does not answer them.

## What no fix can close

The node votes until a witness that knows better has answered: a quarter of a second, if one is in reach. `aMachineThatIsResumedAnswersNoReadBeforeItIsFoundOut` shows that, and is expected to fail.
A snapshot from the node's last half second, or one whose witnesses have all restarted and not heard from it since, is not found out at all.

Take replicas A, B and C, in a site that is cut off. C is paused, and loses what is sent to it.

1. A snapshot of A is taken. A and B acknowledge a write. B is paused, A is resumed from the snapshot, and C wakes.
2. A is frozen, with its clocks, at the time of that snapshot. Nothing is written. B is paused, and A and C wake.

A and C have the same memory, disks and messages in both. In the second only one replica is away, so they must answer (S1). In the first that answer is stale, and the write had to be acknowledged, for the same promise.
So a fix must give up S1, or be told by the hypervisor, which no portable interface does before the process runs on. Start such a machine from its disk, and not from its memory.
