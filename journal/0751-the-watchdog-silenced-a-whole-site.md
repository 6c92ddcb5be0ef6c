# The watchdog silenced a whole site

**How it showed.** All three disks of a site's data ring were frozen at once, as on one storage array, with the catalog on other disks. Once [the watchdog](0544-a-stalled-disk-stalled-its-site.md) had noticed,
20 of 20 reads were refused, though every node had the document at hand. By the code, so it was with two disks of three, and with a site's only node.

**Cause.** A node fell silent so that others would answer in its place, and never asked whether there were any.

**Fix.** A stalled node asks its neighbours each second whether they are stalled too, and answers that question itself. It is silent only while at least two have not said so. It hangs up on bulk calls either way.
A neighbour that does not answer counts as sound, since a node whose disk stands may be unable to hear it.

**Test.** `DiskWatchdogTest.aNodeIsSilentOnlyWhileAQuorumCanTakeItsPlace` has the rule. On the same cluster 19 of 20 reads then succeeded, all but the first. That run is not among the scripted cases, since it could fail by chance:
gossip's thread writes to a mapped file, and a stall that catches it there makes the node look down with or without a watchdog.

**Cost.** A new question between nodes. A node of an earlier release gives it a plain echo, and counts as sound.

**Not covered.** With one node dead and a second stalled, the site refuses reads. In a site of more than three nodes, so do the shards that two stalled nodes share.
