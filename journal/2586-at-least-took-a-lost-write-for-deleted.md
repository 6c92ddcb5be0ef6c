# `atLeast` took a lost write for a deleted one

**Found by** the simulator (K15), whose check was then made laxer. Once a table had collected, a read answered 404 for a write that had gone with its disks or its site.

**The cause.** An absent key counted as deleted for any version below the floor. That holds only if every write reached every site.

**The fix.** It counts so only while no site is retired, and the catalog lists no group in `lost-writes`. A replica adds its group there before it votes beside signs of two lost disks, and so does `repair reopen`. The strict check is back.

**The cost.** After one such event anywhere, a read with `atLeast` of a collected deletion gets `503 not-yet` for good. A new site's empty disks can count as one. Narrowing it by time would rest on clocks, and a table does not know its earlier groups.
Two old disks that leave no sign are not noticed (2585).

**Tests.** The stories `a-read-asks-for-a-write-that-went-with-its-disks` and `…-its-site` answered `not found` before.

## The checker and a table that was made anew

Seed 30000251 (K75) asked a new table for a write of the deleted one, and the checker wanted a marker that only the old one could have had. It now judges the read by the incarnation that answered:
an absent key stands at that table's own floor, which must be above the version. Before that table has collected, 404 still fails. The story `a-read-asks-for-a-write-of-a-deleted-table` has both, and broke before.
