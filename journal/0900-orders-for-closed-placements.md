# Orders for closed placements

**How it showed.** Two tests that were expected to fail. A move to the builders that 555dafc had ordered went on, and left the table on disks that nobody keeps safe.
A server that was paused through the whole of a placement's removal still put a table there.

**Cause.** Only the server looked at the placement, and it did so before it wrote the order.

**Fix.** `PlacementGate`. A mover looks after the order is written, and before its first step: as it admits a move, and in each site before it confirms a creation.
A removal closes and then looks for orders, so one sees the other. The builders are closed without a read, so that is asked at every step up to the promotion.

A move to a closed placement is void, and is replaced by "stay where you are", as a late cancel is. A creation gets a rival on an open placement, of the same profile if there is one.
Both are orders that the protocol had already, so it does no harm if they are late, or if several movers give them.

To delete the new table was rejected. Another mover may have seen the placement open, or another site may have created the same name, and that promotion can surface later with acknowledged writes behind it.
To withhold the confirmation was rejected too: the table would be "being created" for ever.

**Tests.** In `PlacementTest`: `aMoveToTheBuildersThatAnEarlierVersionOrderedIsStopped`, now from each step; `aCreationOnTheBuilders…`; and `aServerThatIsPausedThroughARemoval…`, for a creation and for a move.
That for a creation asked for no table at all. It now asks that the removed placement is never the primary, and that the table ends with one copy, elsewhere.
The two tests that need a table on the builders now write its creation as promoted.

**Cost.** One read of the placements for each admission, and for each creation in each site, shared among those that come together.
An order that races a removal is turned away even if the removal is then refused. Its creation is answered with success, and the table shows where it really is.
