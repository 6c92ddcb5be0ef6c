# A resumed restore trusted its notes

**How it showed.** An outside tester of the operator's tools saw it in the code. In the case `ring-loses-all-disks`, a restore stopped after its last part, its ring lost its disks, and it was run again. It said "Restored 1 table", and the table was empty.

**Cause.** The table's facts are in the catalog, so it was still the restore's own, and the noted parts were passed over.

**Fix.** It first scans the table, with the comparison that a repeat after the end already makes. The table must hold the noted parts, and beyond them only documents of the next. If not, every part is sent again, which undoes no client's write.
To send all in any case would be simpler, but writes again what may be terabytes. A sample of each part would miss the loss of some shards' replicas.

**Test.** That case, which fails without the fix. `BackupIT` still shows that a resumed restore copies only the rest.

**Cost.** A resumed restore reads what it had written, at `--rate`. It starts its tables again if a client has written to them, or if it stopped while it was sending them a second time.
Disks that are all lost under a restore that runs on are like those lost just after its end: a repeat then refuses the table, as it differs from the backup.
