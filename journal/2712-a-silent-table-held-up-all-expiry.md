# A silent table held up the expiry of others

An outside test of [2636](2636-expiry-loaded-large-documents-without-a-bound.md) paused the mirror of a table with 120 large documents that were due. A healthy table's documents were still served 150 s after their deadline.

**Cause.** That fix gave all tables' large rows two turns. Each of the silent table's queued rounds held one until it timed out.

**Fix.** Once a round has failed, the table's other rounds in that sweep of the group give their turn up at once.

**Cost.** Those wait for the next sweep. A silent table still costs the others a timeout for each of its groups and sweeps.

**Test.** Without the fix this fails: the case `a-silent-mirror-stops-other-tables-expiry`.
