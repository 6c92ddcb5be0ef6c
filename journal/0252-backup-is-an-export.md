# A backup is an export that can stop

**Problem.** There was no backup. An export could not resume, had no checksum, and lost versions and spacing.

| option | |
| --- | --- |
| Cassandra's snapshots | Three replicas in each of four sites, with all tables of a placement in the same files. They fit only the catalog of their moment, so a move during one breaks it. Not built |
| **a scan, cut into parts** | A cursor already outlives any move, and a scan is as fresh as a get, so the promise needs no new protocol. It costs a quorum read of every row, and is no snapshot |

Nothing here was measured for speed. The default of 20 MB/s is a guess.

**Versions.** A batch has a `restore` op, for operators. It is a put with the version given, and as safe as any copy of a row, since the greater version wins.
We did not add `version` to `put`: a client would take it for a condition.

**Bytes.** A scan gives equal JSON, and one version with two spellings would make an `ETag` lie. So `exact=true` gives each document as a string. The first restore still
dropped the spaces around a document, which the end-to-end test caught.

**One log.** The manifest and a restore's progress are the same kind of file: lines with chained checksums, only added to. A list of checksums made at the end would bless
a part that rotted while the backup was stopped. There is no closing line: a table is whole when its cursors are null, so a manifest that is cut short reads as unfinished.

**Only into new tables.** A backup has no deletion markers. In a table that was emptied by deletes, every restored document would lose to a marker, and the restore would say that it was done.

**A hole that it showed.** "All tables" comes from the directory, whose line was written once, in the site of the creation. Another site could get the facts without it, and take writes
to a table that it did not list until a repair came by. Each site now writes the line before it confirms a creation.
