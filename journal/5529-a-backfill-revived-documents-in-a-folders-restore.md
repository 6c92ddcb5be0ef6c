# A backfill revived documents in a table from a folder

**Found by** an outside test of [5208](5208-a-backfill-revived-erased-documents.md). A document was deleted, and the table went through `decant backup` and `decant restore`. A backfill then brought the document back.

**Cause.** A folder has no deletion markers, and only a restore from a bucket noted that some may be missing.

**Fix.** A table that a client has restored takes no backfills.

**Still open.** A table that was restored below format level 7 does not say so, and takes them.

**Test.** `by-hand/a-folders-restore-takes-backfills-of-erased-documents`.
