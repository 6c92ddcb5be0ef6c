# A new site waited for a dead node elsewhere

**Found by** the simulator, seeds 128 and 133 of c1515923. [2543](2543-two-lost-disks-and-a-silent-replica.md) caused it, and the simulated operator's `go-on` then hid it. That excuse is gone.

**How it showed.** A new site's nodes restarted while a node elsewhere was dead. Its replicas said that two disks had lost rows, and the site never joined.

**Cause.** An empty disk cannot say whether its replica has ever voted. Only the memory of a process knew that the site was new.

**Fix.** While it waits for every replica, a join asks another site's catalog. If its own site is added but not counted, it stops waiting: every site has the count before the new one serves. Successors that are not admitted never counted as lost disks, also after a restart amid a clone.

**Rejected.** "Not active yet": a site serves before the others have that fact.

**What failed.** An ordinary read of another site's catalog first reads the fences here, and a catalog that is joining cannot.

**What is left,** by reading, and with no test. The wait remains for a group whose first join comes only after its site is counted, if two of its nodes have started since the site was made, and it has a shard or an entry elsewhere already. A story of a newly founded group did not stall. A new site can still be listed in `lost-writes` (2586).

**Cost.** One far read for each join beside two lost disks.

**Test.** The story `a-new-site-whose-nodes-restarted-waits-for-no-dead-node`, which failed before.
