# A folder's restore served false 404s

**Found by** an outside test. 38 of 50 gets said that a document of the backup was absent. A creation of each then succeeded, and the document was never restored.

**Cause.** The command filled an ordinary table.

**Fix.** The creation names a client as its source, so the table answers `503 restoring` as after a bucket's. It takes only the op `restore`, and an operator's scan with `unfinished`. The command has it repaired, sees that no site has been retired, and calls it whole. A job for a mover would have opened the first site sooner, but movers without a bucket look for no jobs.

**Cost.** Tables can no longer be used or moved while they fill, and the end needs every site, as the creation does. Each batch reads the catalog a few times. Below format level 7 the table is still served at once.

**Test.** `JobsTest.aTableThatAClientFillsIsServedOnlyOnceThatSaysItIsWhole`, and `BackupIT`.
