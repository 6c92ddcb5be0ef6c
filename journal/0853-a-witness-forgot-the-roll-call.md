# A witness that restarted forgot the roll call

**How it showed.** `CatchUpSimulationTest.aMachineThatIsResumedIsFoundOutThoughItsWitnessesHaveAllRestarted`. A machine is down, its witnesses restart, and it is resumed from a snapshot of any age. It voted without its later writes, until a repair.
In a single site with one node dead, one restart was enough.

**Cause.** A witness kept the calls of [0842](0842-a-machine-that-is-resumed-with-its-memory.md) in memory, so that no bad byte on its disk could accuse anybody.

**Fix.** It keeps them in `mileage`, which is synced four times a second anyway. Each is there twice, and the lesser counts, so a bad byte can only make it forget. The entries are named by both nodes, so another node's file accuses nobody either.

**Tests.** That test, whose witnesses are a model; `noOtherFaultPassesForThat`, now with calls that are emptied and put back with a disk; and `DiskGenerationsTest.soDoesTheGreatestCall…` on the real file.

**Cost.** Three entries of 256 for each node that is witnessed, and not one. A node that witnesses more than 85, where a dozen is usual, remembers nothing of the rest.
