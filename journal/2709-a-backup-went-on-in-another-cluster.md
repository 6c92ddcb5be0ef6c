# A backup went on in another cluster

A review suspected it, and a test confirmed it: a stopped backup that is run again with another cluster's address ends with 0, and holds the first parts of one table and the last parts of another.

**Cause.** Only the site's name was compared. A table's id is a hash of its name and a count, and a cursor is not signed, so a staging cluster accepts both.

**Fix.** The status gives the charter's id, and the manifest keeps it. A storage's id was rejected, as it changes with each move. An unfinished backup of 0.5.0 has no id, and goes on as before.

**Cost.** A field in the status and in the manifest. During a rolling restart, a backup that began on a new server does not go on through an old one.

**Test.** Without the fix this fails: `ExitCodesTest.aBackupGoesOnOnlyInItsOwnCluster`.
