# Merged patches passed the limits

**Found by** an outside test. Two sites' patches made a document of 1.2 MB, which took no patch, and whose export did not import. Four sites' removed names made a row whose restore needed a batch of over 16 MiB.

**The cause.** Each site checks a patch against its own copy, and the merge may refuse nothing that was acknowledged. Everything after it assumed one site's limits.

**The fix.** Such a row takes any patch that does not make it larger, as long as its site's own fields stay within 1 MiB, which keeps the merged document bounded.
A restore sends it alone, with `oversize=true`, which allows 32 MiB. An import sends an exported document of over 1 MiB as `put-oversize`. Both take an operator. The files are as before.

**Not chosen.** Dividing the limits among the sites would refuse patches that the API allows, and do nothing for the backups that exist.

**Open.** A patch still gets 413 once removed names fill 4 MiB (K60). Folding them into a new base would drop other sites' acknowledged patches. Dropping a removal lets another site's *earlier* value win,
unless all sites are known to have it, and that needs a new kind of cell. `ChangeTest` has the test that is expected to fail. By arithmetic, six sites that each fill their 4 MiB in one cut can pass 32 MiB.

**Tests.** The cases `merged-patches-spoil-a-backup` and `merged-patches-outgrow-a-document`, and `ChangeTest`.
