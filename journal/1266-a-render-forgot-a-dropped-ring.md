# A render forgot the nodes of a dropped ring

**How it showed.** An outside tester found it by reading. After a render without some ring, a later one took that ring with other hosts, or in another order, and so with other tokens for the same disks.

**Cause.** A render compared the rings only with `cluster.json`, which lists those of the last one.

**Fix.** `rings.json` keeps the nodes of every ring that was ever rendered into the folder. It is written before `cluster.json`, and begins with what that has.

**Test.** `DroppedRingTest`. It failed without the fix.

**Cost.** A new ring needs a new name. A ring that was dropped before this release is not known.
