# A cancel asked about its primary's whole past

**How it showed.** An outside tester of [1000](1000-a-site-vouches-for-its-writes.md) found it. With one node of six dead, a cancel rested at `dropped` if its table was made by 555dafc, or while a node was down.

**Cause.** A site vouched only with a note of the first disks of every storage that was ever live. The primary had none, though a cancel keeps it.

**Fix.** To ask only about the mirror would not be safe: it may hold the last copy of a row that the primary lost after the fill. But what the primary had lost before is not in the mirror, or is still where the fill read it.
So where only mirrors that were never promoted are given up, a site has a second way to vouch: each replica of the primary that answers has its log unbroken since the fill began, and a mirror that was live has kept its disks.

Every site must vouch in the same way. Otherwise one site could have lost a write before the fill, and another, since, the one replica from which it was loaded.
A site whose unused mirror needs no carry now vouches in the second way, and in the first only by its disks.

**Tests.** The story `a-cancel-does-not-ask-what-its-primary-lost-before` fails without it. `a-cancel-gathers-after-its-primary-lost-a-disk` shows the other side. The tester's case was not run again.

**Cost.** DROPPED of a cancel asks the primary's logs too, and its confirmation has a second flag.

## A silent replica was taken to have its disk

**How it showed.** By reading, and then in 20 of 20 seeds. A write that its own site had lost is on one replica of the primary. A load takes it to only one of the mirror's, the first dies with its disk, and the cancel purges the write.

**Fix.** Where a silent node holds the primary, the site carries from each single replica of the mirror before it vouches in the second way **[carry-from-each-replica]**. Those must answer, and have their first disks.
The silent node's own part of the mirror is left out, as it has both copies on one disk. To count a silent replica as lost would have brought back the wait that this entry ended.

**Tests.** The story `one-replica-of-a-mirror-has-what-a-dead-one-had`, which was the test that was expected to fail, breaks a promise without the rule. `a-cancel-does-without-one-node-of-a-shared-ring` and `a-cancel-waits-for-one-of-two-nodes` show who waits.
In the case `by-hand/one-replica-loads-from-one-that-dies`, on two real sites, one replica of a mirror had the last copy of 30 documents. The cancels ended with the node still dead, and all 30 were read.
An outside tester found no bug in the fix, but thinks that this case's rows are saved by the reading of every replica before the purge. So only the story shows the carry from single replicas saving a write.

**Cost.** With a node of the primary away, DROPPED of a cancel reads those shards of the mirror once for each replica, and the primary beside them. That was not timed on a large table. There is a new bulk call.
Unless every site vouches in the first way, the purge now also waits for every replica of the mirror if, in one site, a node of the primary is away and *another* that holds the same keys in the mirror is away too, or has had to catch up since the move began.

## What stays

The purge of a real old copy without a note still waits for every replica.

A replica of the primary that had answered was taken to keep its disk until the purge, and a catch-up could take a silent node's row to another site. [1300](1300-a-replica-lost-its-disk-after-its-site-had-vouched.md) closed both, and replaced the rule about silent nodes.
