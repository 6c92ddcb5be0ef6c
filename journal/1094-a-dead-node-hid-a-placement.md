# A dead node hid a placement

**How it showed.** An outside tester of the fix of [1060](1060-a-placement-that-no-file-named.md) found it, in the case `placement-without-a-round-is-forgotten`. A placement was named, used and dropped while each site had a dead node in its ring. One site then lacked 200 writes that were said to be everywhere.

**Cause.** 1060 notices a placement by a part of the agreement that has a time. A site's part is the earliest of its nodes', and a node that was never read has none.

**Fix.** Where one node has a time and its site has none, the mover writes a line of its own that shows the placement.

**Test.** `UnnamedPlacementTest.soIsOneThatWasNamedOnlyWhile…`, which failed before.

**Cost.** One more small write in each round, in that state only.

**A placement that was named only in a cut** was still missed: a ring without change logs has no time before its first repair ends, which a cut puts off.
So a mover now writes the same line before it confirms MIRRORING, unless it has already seen the placement there. No write rests on a storage alone before every site has confirmed that step.
The first fix stays for storages of earlier versions. `UnnamedPlacementTest.soIsOneThatWasNamedOnlyInACut` was expected to fail, and now also looks for a write in the other site.

That costs at most one small write for each placement and run of a mover, or a few where tables start together. If a table is created on a placement whose keyspace was never made, that placement now stays on record too,
and may hold the agreement back until `decant init` has made the keyspace.
