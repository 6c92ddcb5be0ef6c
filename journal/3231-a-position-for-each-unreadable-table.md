# A position for each unreadable table

**Found by** an outside test ([3121](3121-a-mended-table-waits-in-a-feed.md)). A mended table's changes waited for another table, and acknowledged ones then came again.

**Cause.** All storages that a detour had passed over shared one position.

**Fix.** Each has its own, a *lag*, and the two kinds of reading are now one. A read begins at some lag, or at the furthest position, and moves on every storage that stands there or beyond and can be read. A server probes the lags that it knows to fail, 16 in a look. It chooses among the rest by chance: the least one could fail again and again, and keep the others waiting.

The API's "256 tables" was untrue, as the code counted copies, and mended ones too. It now counts the copies that lag, takes 1,024, and the page says that.

**Beside a full primary** a feed gave none of the table's changes, as its reads lacked the way out of [2881](2881-a-full-primary-refused-reads-amid-a-move.md). They have it now, and a refusal for want of room holds up only the entries from the failed write on. That write may still take effect with no further entry, so a call that finds nothing else gets 503 until the primary has room or is left.

**Cost.** A position has new fields, which earlier releases skip. A server that has not met a failing table yet spends one timeout on it.

**Tests.** `FeedsTest.aMendedTableDoesNotWaitForAnotherOfItsGroup`, and `FeedsAndReplicasTest.aWriteThatAFullPrimaryRefusedHoldsUpNoEarlierChange`. Both failed before. No test reaches the 1,024.

**The case was wrong too.** `a-mended-table-waits-in-a-feed` wrote its keys during the moves, so one came again from the mirror's log, as the API allows. It now writes them before. With its checks unchanged, it fails on the old code in both ways, and passes on the new.
