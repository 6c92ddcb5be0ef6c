# An expiry gave up a table's last copy

**Found by** an outside test, once, and by a review.

**How it showed.** A table moves to a placement in one site. That site is lost and retired. The remaining sites then end the retention, and the rollback gets `409 old-copy-expired`, though the old copy is the only one.

**Cause.** The expiry waited for every site's clock, and for nothing else. A retirement takes the target's site out of that list. The same held for a target whose disks were all lost.

**Fix.** Before a site writes an expiry, a move's own or that of a spared copy, a quorum must serve every shard of the target. I first meant to ask the list of placements in the state machine. But a mover that has just started may not have read that, and it says nothing of lost disks.

An expiry that was written before the target's site died is not taken back.

**Cost.** One read of marks for each shard and site of a move. An old copy stays for as long as a group of the target is down, and the move says so.

**Test.** The story `a-retention-ends-after-the-target-has-lost-its-sites`, whose rollback is refused without the fix.
