# A cancel waited for the room that its move lacked

**How it showed.** An outside tester of [1000](1000-a-site-vouches-for-its-writes.md) found it. A move of 120 MB waited for disk space and was cancelled. After a retirement, or the loss of a source node's disk, the cancel waited for that same space, with its mirror empty.

**Cause.** A gathering gives every replica what any has. So a mirror that was given up early was gathered only with room for the whole table, whatever it held.

**Fix.** Without that room, the mover gathers the mirror's first two pages. If it ends within them, it needs no room, like a small table. Every try starts at the beginning, so waiting spreads no more.

**Tests.** The story `a-cancel-for-room-needs-none` fails without it. The tester's case now passes on three real sites.

**What stays.** A larger mirror that must be gathered still waits for room for the table: if a site is retired, or its source may have lost rows ([1131](1131-a-cancel-asked-about-the-primarys-past.md)).
One replica of it may then have the only copy of a write. The only read of every replica that Decant has also writes to them, and a node takes such writes until its disk is full.
To skip the gathering would risk that write. A carry from each single replica would need no room, and was not built.
`StoriesTest.aCancelPurgesALargeMirror…` is expected to fail.
