# A storage node's clock ended records at once

**How it showed.** An outside tester of the core found it, in the case `slow-node-forgets-keys`. One storage node's clock was 100 days behind. A move that had just ended was 404, its repeat ordered a second move, and a repeated deletion **deleted the next table of that name**.

**Cause.** The archive of orders had a time to live. Cassandra turns that into a date by the clock of the node that takes the write, and judges it by the clock of the one that reads or compacts. The list of moves, the audit record and the states of repairs had one too: in the simulator a repair then never showed as done.

**Fix.** No row on which a promise rests has a time to live. Those that keep one are hints, checkpoints, reasons and figures, which are made again, and tokens that expire, which can only be refused early. Their revocations were overlooked: [1087](1087-a-storage-nodes-clock-ended-a-revocation.md).
Having movers erase old rows once every site's clock agrees was not built: it is a second mechanism for a few megabytes a week.

**Tests.** The simulator has the fault `slow-store-clocks`. The story `a-deletion-is-repeated-behind-slow-store-clocks` failed before. `AuditLogTest.aStorageNodesClockEndsNoEntry`.

**Cost.** These records now grow without end: two rows in the archive, one in the list and a few in the audit record for each move. Their size was not measured. The list is also settled every ten minutes, in pages of 256, so 5,000 moves a week add a thousand pages a year to that. Rows that 555dafc wrote keep their time.
