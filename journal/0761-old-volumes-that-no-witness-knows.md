# Old volumes voted while no witness knew better

**How it showed.** A node's data and its `run.dir` are put back together with no reboot. The one neighbour that has seen the later disk is dead. The node waited a second (0528), voted beside a replica that had missed the same writes,
and 200 acknowledged documents were 404. A rendered deployment keeps `run.dir` on a disk, so rolling back a file system is enough.

**Cause.** All that the machine knew of the node's last run lay in those two folders.

**Fix.** The marker has a third copy, in `/dev/shm`, which outlives a process and is on no volume (`MachineMemory`). It can only condemn a disk that would otherwise be intact. Where it is missing, all is as before.

**Tests.** `DiskContinuityMarkerTest.soIsOneThatComesBackWithItsSecondFile` and `evenIfTheRunBetween…`, and case `old-volumes-and-no-witness`. Case `old-volume-and-run-folder` now deletes that copy, so that it still tests the witnesses.

**Cost.** One page of memory for each node that has run on a machine, until it reboots.

**What is left.** In a new container the third copy is gone too. Case `old-volumes-in-a-new-container` shows that, and is expected to fail. The node's files, and all that it can hear, are then just those of a node that was killed at the time of the copy.
So only a wait can be right, and it would hold every restarted node for as long as a neighbour is down: one dead node and one restart would stop a site. A `run.dir` in memory avoids it.
