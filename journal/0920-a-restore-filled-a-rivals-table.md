# A restore filled a rival's table

**How it showed.** In the review [0745](0745-attacking-reservations-restores-and-the-upgrade.md), as `DocumentWritesTest.aRestoreWhoseCreationIsHeldUp…`. A restore's server was held up between finding
a name free and writing its order. Somebody else created that name and wrote to it. The restore then filled that table, and a backup from a clock that was ahead replaced the writes.

**Cause.** Creations that race make one table. The restore took "the table has a primary" for "every write goes above my [version floor](0641-a-restored-table-has-a-version-floor.md)".

**Fix.** The facts already say which is true. Each site's confirmation of `mirroring` names the primary that it found. If the restore's creation was promoted and none names one,
every site had the floor before any of its servers could write. A restore now repeats its creation before it fills. The answer shows a primary only in that case, and is `409 table-exists` if a rival came first.
The command then exits 1, and has written no document. The filed order has the same facts, so the answer stays when the table has been moved.

The other way was for a restore op to yield to any row that it finds. That misses a write that is still on its way from another site, and mixes a backup into a table that is somebody else's.

**Tests.** `DocumentWritesTest.aRestoreWhoseCreationIsHeldUp…` pauses a server in its creation, with either rank, and asks at once, when all is settled, and after a move.
It replaces the expected failure, which planted the order and sent a bare restore op: such an op replaces lesser versions in any table, as documented. Two more there show when a restore may begin,
and `ExitCodesTest.aRestoreLeavesAloneATableThatARacingCreationMade` that the command asks.

**Cost.** One more call, with its audit entry, for each restored table. A restore that loses a race now fails even if nobody has written yet.
A restore that is resumed more than 90 days after its table's first move is refused, as before.
