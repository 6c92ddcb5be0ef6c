# A dead node hid a placement

**How it showed.** An outside tester of the fix of [1060](1060-a-placement-that-no-file-named.md) found it, in the case `placement-without-a-round-is-forgotten`. A placement was named, used and dropped while each site had a dead node in its ring. One site then lacked 200 writes that were said to be everywhere.

**Cause.** 1060 notices a placement by a part of the agreement that has a time. A site's part is the earliest of its nodes', and a node that was never read has none.

**Fix.** Where one node has a time and its site has none, the mover writes a line of its own that shows the placement.

**Test.** `UnnamedPlacementTest.soIsOneThatWasNamedOnlyWhile…`, which failed before.

**Cost.** One more small write in each round, in that state only.

**What stays.** A ring without change logs has no time before its first repair ends, which a cut puts off. A placement that is named only for so long is still missed. To put each placement on record before its first storage would close that, and was not tried. The README lists it.
