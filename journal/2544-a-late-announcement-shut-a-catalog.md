# A late announcement shut a site's catalog for a lease

**Found by** the simulator, in one of CI's seeds.

**How it showed.** An earlier run's announcement landed late, so a voting replica of a site's own catalog joined again. The catalog then had no quorum.

**Cause.** Every join in doubt waits out the leases that the replica may have forgotten. But a run that has voted has forgotten none.

**Fix.** Only a run's first join stays shut. It costs nothing.

**Test.** `JoiningTest.aLateAnnouncementOfAnEarlierRunDoesNotShutAVoterForALease`.
