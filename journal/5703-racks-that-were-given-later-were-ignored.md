# Racks that were given later were ignored

**Found by** an outside test. The racks of a running cluster were corrected, and every node was restarted. No replica moved, and with one rack of three off, 31 of 60 gets failed.

**Cause.** A node's rack was written to the catalog once, when it was listed.

**Fix.** The mover that keeps the nodes compares each node's report with the list, and writes the line again with a higher stamp. The planner already moves replicas that share a rack without need. A node that names no rack keeps the one of `node add --rack`. Holders keep a copy of their node's first rack, which nothing reads. The line's format is unchanged, so this needs no level.

**Cost.** While nodes restart one by one, the racks are a mixture of old and new, and a replica may move twice.

**Test.** `MachinesTest.replicasSpreadOverRacksThatAreGivenLater`, which fails without the fix.
