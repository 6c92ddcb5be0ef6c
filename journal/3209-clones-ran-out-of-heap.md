# Clones ran out of heap

**Found by** an outside test: `a-short-stall-amid-a-rebuild-ends-the-node`. An emptied node's disk stood still for 10 s, and the node ended.

**Cause.** Each clone kept up to three files of 16 MiB in memory, and all of a node's replicas are cloned at once.

**Fix.** They share a part of the node's `RowRoom`, which counts each entry's overhead too. One that gets no more stores what it has, and reads on only when that is done. Too little for a file goes through the write buffer.

**Not chosen.** Waiting for room. The source gives up its snapshot after 30 s, and a small replica would wait for a large one.

**Cost.** On a small heap, a clone does not read while it writes, and writes some rows twice. Each still has a page beyond the bound. Not measured.

**Test.** `CloneTest.itTakesNoMore…` failed before. The case and its control with a pause pass now.
