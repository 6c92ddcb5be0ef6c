# `init` left out the placements that were added

**How it showed.** An outside tester of the operator's tools emptied all disks of a ring, and ran `decant init` as the runbook says. Tables on a placement from `placement add` went on answering 503.

**Cause.** It made only the placements of its file.

**Fix.** It also reads from the catalog those that were added or removed, and those that no file names any more ([1060](1060-a-placement-that-no-file-named.md)). Closed ones are made too, since they may hold tables, and repair visits them.

**Test.** The case `ring-loses-all-disks`, which fails without the fix.

**Cost.** Once there is a catalog, `init` needs a quorum of it. It brings back the empty keyspace of a removed placement that an operator has dropped by hand.
