# A catch-up spent minutes writing Cassandra's repair history

**How it showed.** In 0495, two bad disks in the farthest site took five minutes to mend. All four stack dumps were in `SystemDistributedKeyspace.startRepairs`. There is no case for it.

**Cause.** A repair writes a row of history for each token range in turn, to a keyspace whose replicas may be in any site, and waits for each.

**Fix.** A patch leaves those writes out. Nothing in Decant reads that history, and the node's log still names each pull.

**Test.** `RestartCases.aCatchUpWritesNoRepairHistory`.

**Measured since,** once, in four sites of one node, 80 ms apart, on a machine with a load of 270. The emptied node of `ap-south` was ready 19 s after its start, of which 11 are the wait for the leases.
Its 9 pulls took 5 s in all, where each had taken about 8. It held only 5,000 small documents, and took no writes.

**Cost.** The tables of repair history in `system_distributed` stay empty on Decant's own nodes.
