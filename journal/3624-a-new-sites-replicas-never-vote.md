# A new site's replicas never vote (open)

**Found by** the simulator: seed 840003155 on 4af1f93e. A move stayed at `created` in a site that had just been added. No answer was wrong.

**Cause.** A node that has restarted cannot tell a new disk from a lost one. It asks the other sites whether its own is counted yet. But a site is counted once its tables are copied, and a group that holds none need not have voted by then. Its three empty disks then pass for lost, so they wait for every replica elsewhere. One of those was dead, with no spare. The first guess, a stale view of the group, was wrong.

**Way out.** The nodes' status names the dead node. Replacing it should end the wait, and `decant node go-on` does.

**No fix was tried.** To ask earlier and remember the answer is not enough: both neighbours may have voted, and lost their disks, since. To count a site only once all its groups vote would let any group with two dead replicas elsewhere hold up the addition.

**Tests.** `LateReplicasTest`: one is expected to fail, and one takes the way out. Without the restart the story passes.
