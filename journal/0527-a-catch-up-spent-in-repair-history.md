# A catch-up spent minutes writing Cassandra's repair history

**How it showed.** In 0495, two bad disks in the farthest site took five minutes to mend. All four stack dumps were in `SystemDistributedKeyspace.startRepairs`. There is no case for it.

**Cause.** A repair writes a row of history for each token range in turn, to a keyspace whose replicas may be in any site, and waits for each.

**Fix.** A patch leaves those writes out. Nothing in Decant reads that history, and the node's log still names each pull.

**Test.** `RestartCases.aCatchUpWritesNoRepairHistory`. The time in the farthest of four sites has not been measured again.

**Cost.** The tables of repair history in `system_distributed` stay empty on Decant's own nodes.
