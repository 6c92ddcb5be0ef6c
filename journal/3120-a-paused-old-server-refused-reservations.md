# A paused old server refused new reservations

**Found by** an outside test, and caused by [2840](2840-at-least-after-a-loss.md). A site had once been retired. Amid a rolling restart, a server of 0.6.0 was paused for 20 seconds. From then on it gave 400 to the new server's reservations.

**The cause.** A new server began to mark reservations once the old ones' leases had lapsed, and never looked at the roster again.

**The fix.** An old server counts for as long as the roster has it, which is ten minutes after its last heartbeat. Each server reads the roster again every ten seconds.

**The cost.** That read, in clusters that have had a loss. Marks begin ten minutes later if the last old server was killed. One that returns after it has left the roster refuses the reservations of the next ten seconds.

**Test.** `DocumentWritesTest.reservationsKeepTheirFormatWhileAServerOfAnEarlierReleaseRuns` had required the new format after a lapse. It now requires the old one, and fails without the fix.
