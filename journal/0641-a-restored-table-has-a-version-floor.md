# A restored table has a version floor

**How it showed.** `restore-overwrites-live-write`: a backup was written through a clock that was ten minutes ahead. Puts and deletes during its restore
were acknowledged with lower versions, and the backup's documents then replaced them.

**Cause.** A write went above the key's present version and its server's clock, but a restore may bring any version later.

**Fix.** A restore first finds the greatest version of each table, and creates the table with that as its *version floor*. The floor is part of the creation's
order, so no server can use the table without knowing it, and every later order repeats it. Each put and delete goes above it.

Restoring only absent keys would race with a put, and miss another site's. Keeping clients out would need a second fact to let them in, and an answer for a restore that is never finished.

**Test.** `RestoreIT.aWriteGoesAboveTheBackup…`, which also moves the table until its creation is pruned.

**Cost.** A restore unpacks its backup twice. A restored table's orders have a field more, which an earlier release refuses, so restore after an upgrade and not during it.
Other facts keep their bytes. While the floor is ahead of the clocks, all keys of the table count up from it, so of two sites' writes that cross, either may win.
