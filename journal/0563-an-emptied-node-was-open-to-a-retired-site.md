# An emptied node was open to a retired site

**How it showed.** The runbook admitted it, "for its first seconds". The case `emptied-node-hears-a-retired-site` holds that window open by pausing the one node that still has the fence.
All 50 writes that the retired site took meanwhile were then readable in the emptied node's site.

**Cause.** The fence is in the schema, which an empty or old disk lacks, and a node took messages from everyone until it had that.

**Fix.** A node that cannot prove its disk takes only gossip and echoes from other sites, until it is sure of the fence. It asks its peers whom they have fenced, and adds what they say, unless that names its own site.
One neighbour that is sure is enough. Otherwise it needs every neighbour, and every site that it does not know to be retired, since any one of them may be retired and not know it. A node that has caught up is sure too.
Apart from that, a node takes nothing from a member of its ring that is no longer among its `distant` peers, as after a render with `retired`.

The first form of this broke `RestartCases.anEmptiedNodeBesideAStaleOne…`. The emptied node asked another site for the schema and dropped the answer, and Cassandra never asks again. So it took no writes.
Now each node fetches the schema, once a second, from a peer that shows another version.
It also made an operator's order to go on useless while a third site was down, so that order now passes over silent sites here too (case `told-to-go-on-beside-a-dead-site`).

What remains: if every remaining site loses all its disks of one ring, and the configuration still lists the retired site, nothing on that ring knows of it until a mover repeats the fence.

**Test.** That case, and `FenceInquiryTest`.

**Cost.** Such a node drops other sites' writes until a neighbour has answered. If its whole site lost its power while another site is away, it does so until it has caught up. Hints and the repair bring them later.
