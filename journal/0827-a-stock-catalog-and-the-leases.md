# A catalog on stock Cassandra cannot wait out the leases

**What remains of X9.** Decant's own nodes stay shut for a lease after their site may have lost its server registry ([0504](0504-a-lost-registry-hid-a-server.md)). Stock nodes answer at once, so a handshake can overlook a paused server that still has a lease.
`StoriesTest.aCatalogThatAnswersAtOnceFromEmptyDisksHidesNoServer` shows it, and is expected to fail.
[0843](0843-a-stock-catalog-did-not-wait-out-the-leases.md) has since narrowed this: a mover now waits out a lease after its own start and after it sees its connections to those nodes go or come, so this page holds only for a loss that its connections do not show.

**Why no mover can make up for it.** All that a mover knows of its site's servers comes from the catalog.

- It could look for a row of its own, and wait if that is gone. But a disk from just after that row was written has it, and lacks a server that registered later. The mover then reads exactly what it would read had that server never started.
- It could wait a whole lease in every handshake. But the same loss can take the announcement before any server has read it, and they go on renewing their leases.

Only the node can know that its disk is old, and stock nodes do not judge their disks (X10). With such a node answering, no quorum read of any table can be trusted either. The recipe for stock nodes (`docs/storage.md` at 8daf97dd) now says how long to keep them away.

X22 is closed ([0667](0667-a-replacement-that-surfaces-late.md)).
