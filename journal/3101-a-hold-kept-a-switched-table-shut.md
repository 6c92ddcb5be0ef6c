# A hold kept a switched table shut

**Found by** an outside test, and caused by [2920](2920-a-switch-onto-old-disks.md). In a hold, a target lost power amid its switch. The table still answered 503 after 90 s, with every node and the mover up.

**Cause.** The carry that renews a proof had the priority of a repair, which a hold stops.

**Fix.** Clients wait for it, so it is a handover. So is a rollback's carry from a primary that has lost its markers.

**Cost.** Those carries go on in a hold.

**Test.** The case `a-hold-keeps-a-switched-table-shut` failed twice before.
