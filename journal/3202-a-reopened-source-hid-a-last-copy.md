# A reopened source hid a last copy

**Found by** a review ([2800](2800-a-last-copy-was-purged-unsaved.md)), which asked whether a fill's pieces can be a last copy. They can, and so could a whole mirror.

**How it showed.** A source was lost, reopened empty and collected. A disk of its cancelled mirror was put back, and purged the only copy of a document without saving it.

**Cause.** What a fill had brought counted as having been in the table if that descends from the same storages. But a reopened storage keeps its id, and an unfinished fill names none.

**Fix.** In a table that has ever been reopened, the lineage must cover the fill's positions, and all of an unfinished fill is in doubt. A fill leaves unlogged only what every site had, so a table loses that only by a reopening, or if all of its disks are put back.

**Cost.** One more read of the catalog where rows are left out. Such a table, or a later one of its name, may save deleted documents in `doubted/`.

**Tests.** The stories `a-found-disk-has-the-last-copy-in-an-unfinished-fill` and `a-found-mirror-has-the-last-copy-of-a-reopened-source` failed before.
