# A cancel waited for the room that its move lacked

**How it showed.** An outside tester of [1000](1000-a-site-vouches-for-its-writes.md) found it. A move of 120 MB waited for disk space and was cancelled. After a retirement, or the loss of a source node's disk, the cancel waited for that same space, with its mirror empty.

**Cause.** A gathering gives every replica what any has. So a mirror that was given up early was gathered only with room for the whole table, whatever it held.

**First fix.** Without that room, the mover gathered the mirror's first two pages, and needed none if it ended within them. A larger mirror still waited, and so could never free its space.

**Fix.** A mirror that was never live is no longer gathered. The first site to purge *salvages* it: one carry whose source is read at every replica of every site, with no read repair. Only rows that the primary lacks are written, and only to the primary.
The statement is the gathering's, with a custom payload by which Decant's nodes leave the repair out. So it has the same bounds on memory. The check for room and the first fix are gone.

A carry from its own replicas by each site was rejected: at DROPPED a site does not know whether the others will vouch, and a retirement may come later.

**Tests.** The stories `a-cancel-for-room-needs-none` and `a-cancel-of-a-half-filled-mirror-needs-no-room`, which was the test that was expected to fail. `a-full-mirrors-one-replica-has-the-last-copy` shows that such a write is kept.
`BulkContract` shows that the read writes nothing. In the case `by-hand/a-cancel-frees-a-full-ring`, on two real sites, a mirror of 30 MB was purged beside a full destination, which grew by less than 1 MiB.

**Cost.** The primary is read through CQL wherever the mirror has rows, and no longer compared by digests. If the push that follows fails, the salvage is done again. Neither was timed on a large table.
Stock nodes repair as before, and so does a node of an earlier release, now without the check for room: nodes are upgraded before movers. There is a new kind of pass, which is not offered to other movers.
