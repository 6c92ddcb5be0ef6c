# A predecessor that was killed could not stand in (K39)

**Found by** a review of [2280](2280-a-return-votes-before-it-copies.md).

**Cause.** That it had voted until its successor's term was only in the process's memory. After a restart it took a new term, and with a dead neighbour the group had no quorum.

**Fix.** Its proof in `/dev/shm` names the successor's term, so it keeps its own and says the same again.

**What stays.** After a reboot it cannot prove that it has forgotten nothing, and the dead neighbour may have the only other copy of a write. A restart of the one living neighbour also ends the takeover.

**Cost.** None.

**Test.** `JoiningTest.aPredecessorThatWasKilledSince…`.
