# Three leads without a fix

## `batch expire` just after a rollback exits with 1

That is so while the rollback is not promoted. The command skips the table and says why, as the manual promises: an expiry then could not be taken back if the rollback were cancelled. `BatchTest.anExpirySkipsARollbackOnlyUntilThatIsPromoted` shows it, and that a repeat succeeds. The two runs of [3416](3416-costs-runs-and-leads.md) were not traced, so that this was their cause is inferred.

## `atLeast` of a deletion from before a loss, collected after it (open)

Take two runs. In one, a deletion with version v reaches both sites. In the other, a put with version v stays in the site that is then retired. After the collection and its erasure the remaining site has nothing of the key in either. So any answer is the same in both, and 404 would be wrong in the second.

| what could tell them apart | why not |
| --- | --- |
| The time up to which the sites had agreed | A reserved write, or one with a slow clock, lands later with a version below it |
| The site that made the version | Versions do not name it. A new format would do nothing for those that exist, nor for the retired site's |
| Keeping the versions of those markers | It is safe, but keeps a row for each for ever, which a collection is there to end. It was not built |

So it stays 503, which is never wrong. `AssumptionsTest` is expected to fail.

## A disk that is put back saves erased documents (open)

The argument of [2801](2801-erased-with-documents-in-doubted.md) stands where no voucher is left: the same disk can hold a last copy. A purge could also write its voucher to the catalog, where lost disks of the ring would not take it. That is a lasting row for each replica of each shard of every move, and does nothing for earlier releases' purges. It was not built. `OldDisksTest` is expected to fail.
