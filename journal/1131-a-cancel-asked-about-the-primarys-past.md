# A cancel asked about its primary's whole past

**How it showed.** An outside tester of [1000](1000-a-site-vouches-for-its-writes.md) found it. With one node of six dead, a cancel rested at `dropped` if its table was made by 555dafc, or while a node was down.

**Cause.** A site vouched only with a note of the first disks of every storage that was ever live. The primary had none, though a cancel keeps it.

**Fix.** To ask only about the mirror would not be safe: it may hold the last copy of a row that the primary lost after the fill. But what the primary had lost before is not in the mirror, or is still where the fill read it.
So where only mirrors that were never promoted are given up, a site has a second way to vouch: each replica of the primary that answers has its log unbroken since the fill began, and a mirror that was live has kept its disks.

Every site must vouch in the same way. Otherwise one site could have lost a write before the fill, and another, since, the one replica from which it was loaded.
A site whose unused mirror needs no carry now vouches in the second way, and in the first only by its disks.

**Tests.** The story `a-cancel-does-not-ask-what-its-primary-lost-before` fails without it. `a-cancel-gathers-after-its-primary-lost-a-disk` shows the other side. The tester's case was not run again.

**Cost.** DROPPED of a cancel asks the primary's logs too, and its confirmation has a second flag.

**What stays.** The purge of a real old copy without a note still waits for every replica.

A replica of the primary that is away is taken to have its disk. If it has not, a write that its own site had lost before the move, and that a load took from that replica to only one of the mirror's, is purged.
This was found by reading, and the simulator then lost the write in 20 of 20 seeds. It kept it in all 20 if that replica answers, if it keeps its disk, or if the load reaches the mirror's quorum.
`StoriesTest.aCancelKeepsAWriteThatOneReplicaLoaded…` is expected to fail. No fix was tried: to count a silent replica as lost would bring back the wait that this entry ended.
