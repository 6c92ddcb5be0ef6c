# A removed placement takes no table

**How it showed.** Case `removed-placement-takes-tables`: after `placement remove` had returned, another site's server created a table there, and took writes.

**Cause.** Servers went by a list that they read every 5 s. The removal also counted only the tables that its own site had heard of, and only before it closed the placement.

**Fix.** An order for a new storage reads the list just before it is written. A removal closes the placement in every site, waits 2 s for orders that are past that read,
fetches every site's open orders, and counts again. If it finds anything it is refused, and the placement stays closed.

**Tests.** In `PlacementTest`: `noSiteTakesATableOnceARemovalHasReturned` and `aRemovalCountsATableThatItsSiteHasNotHeardOf`.

**Cost.** One read for each creation and move, shared among those that come together. A removal takes 2 s and one survey more.

**What is left.** A server that is paused between that read and its write, for the whole of a removal, still places its order. The table then works as any other,
and `placement list` shows the placement as `closed` with that table, until it is drained. [0900](0900-orders-for-closed-placements.md) has closed that since.
