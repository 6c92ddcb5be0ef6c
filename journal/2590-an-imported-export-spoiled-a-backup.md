# An imported export spoiled a backup

**Found by** an outside test, after 2581. A backup passed `--check`, and its restore stopped at a document of 1.2 MB.

**The cause.** An import stores such a document as a plain row, and a restore allowed over 1 MiB only beside a cell.

**The fix.** A restore has one limit, that of `put-oversize`, so the backups that exist go in too. The client asks for the larger batch for a large document, as for a large cell.

**The cost.** An operator's `restore` op takes any document of up to 16 MiB.

**Open.** By arithmetic, a document of nearly 16 MiB that is all escapes passes the batch's 32 MiB.

**The test** is in `InputValidationTest`, and failed before.
