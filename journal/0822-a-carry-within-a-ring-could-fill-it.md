# A carry within one ring could fill it

**How it showed.** By reading. Since [0703](0703-a-carry-waited-for-the-room-of-its-own-purge.md) a carry within one ring never asked for room. Nodes that lose rows need not have room for them later, so it could write a whole table onto full disks.

**Fix.** It asks. If there is no room, each storage still gets about a page, 1 MiB, out of what moves leave free, so that single failed writes hold up no purge. Beyond that it waits, and names the node.

**Tests.** `KeyCopierTest` has the limit, and the story `a-cancel-makes-room-on-its-own-ring` the allowance. The first was seen to fail when the carry never asks, and the second without the allowance.

**Cost.** One more call for each page that such a carry writes. A mover that restarts grants the page again.
