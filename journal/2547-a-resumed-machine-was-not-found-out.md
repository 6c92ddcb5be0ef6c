# A machine that was resumed with its memory was not found out (K19)

**Found by** a review. 0.2.0's witnesses ([0842](0842-a-machine-that-is-resumed-with-its-memory.md)) had gone with Cassandra, and nothing took their place.

**How it shows.** The proof in memory vouches for the old disk, so the node votes without its later writes, and gives positions of its log a second time.

**Fix.** `RollCall` again: up to four near witnesses and a far one, four times a second. No clock takes part: a new run goes on from its witness's number, and a witness counts only calls that have heard its own start. The replicas are set aside, since a join would trust the positions that were given twice.

**Not chosen.** A follower that has more of a log than its owner shows the same for free, but only until the owner has written past it.

**What is left.** As in 0.2.0: the first quarter of a second, a snapshot of the last half second, and witnesses that have all restarted. 0842 shows why the first cannot be closed. A process that is restarted within that moment escapes too. That is what the simulator's `resume` does, so `AssumptionsTest.aMachineThatIsResumedWithItsMemoryMakesNoStaleQuorum` is still expected to fail.

**Cost.** 4 calls a second for a node at rest, and up to 20 under writes. Not measured.

**Test.** `ResumedMachineTest`. Random runs call the roll every 5 s. No real machine was resumed.
