# Deleted documents were doubted, and stalled every erasure

**Found by** an outside test: moves back to back under puts and deletes, some collecting, cancelled or rolled back, and no fault.

**How it showed.** Old copies outlasted several collections. They saved 2,625 files in `doubted/`, and the erasures of all six tables waited for an operator ([2801](2801-erased-with-documents-in-doubted.md)).

| cause | fix | the story, which failed before |
| --- | --- | --- |
| Lists of markers counted only if every collection had one. But one without a list gives rows to a retained copy after hearing it, so no voucher has those | A row that any whole list overrules is not saved | `a-list-shows-that-a-late-row-was-deleted` |
| Only a filled shard made a voucher ([2800](2800-a-last-copy-was-purged-unsaved.md)), though a fill logs what it mends | An unfilled shard makes one too, as it takes every logged row until it is sealed | `an-unfilled-mirror-is-purged-after-a-collection` |

The causes come from reading and the stories. The run's files were not traced one by one.

**What is left,** by reading: a mirror that is sealed unfilled on all replicas, and whose purge then lasts through a whole collection, still has no voucher.

**Cost.** A purge that leaves documents out reads the lists twice.
