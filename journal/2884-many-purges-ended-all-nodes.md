# Many purges ended all nodes

**Found by** an outside test. After a rolling restart 120 old copies expired together, and all three nodes ran out of heap, again at each start.

**Cause.** Nothing bounded a node's carries. Each held 4,096 keys, of up to 1 KB, and a page of rows, while it waited in the same queue as all the others. Late carries, salvage and a replaced replica's handover use the same code.

**Fix.** Each step of a `Handover` first takes room for two pages from the node's `RowRoom`. A small one gives most of that back once it has read, so it holds up no other while it waits for its keeper. Each priority has its own room, because of holds, and so have keepers in other sites, because of lags. A long key counts as several in a page of the log.

A bound in the mover would not have done: there are several, and those of 0.6.0 have none.

**Cost.** In a heap of up to 512 MiB, eight carries of one priority read at a time.

**Test.** `ManyCarriesTest`: without the fix all 60 pages are held at once. The case that showed it passed, with no death: all were purged after 160 s, on four busy cores.
