# A batch outlives its site

**How it showed.** Case `paused-batch-outlives-its-site`: a retired site's batch showed as cancelled, while its moves stayed paused for ever, or were promoted.
Case `batch-lost-with-a-disk`: a site lost its catalog's disks, and its batch was `running` for ever.

**Cause.** Only the site that took a plan had its items, and the list of batches to drive.

**Fix.** The items are stored in every site, and settled before the header is written. Every mover scans the batches every 10 s, and drives the unfinished ones
whose home is its site; a retired site's home is the first that remains, as for a move. Stages may have been lost with the site, so a new driver
looks at the table of each item that is waiting or refused before it takes the item to have no move.
The moves of a batch that is being cancelled take no further step, so that none is promoted between the retirement and the new driver's first round.

**Tests.** In `BatchTest`: `aPausedBatchOfARetiredSiteIsResumedInAnother`, `aCancelThatARetiredSiteNeverPassedOnStopsMovesWhoseStagesWereLost` and `outlivesWhatItsSiteKeepsForItself`.
`aBatchOfAnEarlierVersionGoesOnOrSaysThatItsLinesAreLost` covers the old layout.

**Cost.** Applying a plan takes two more exchanges with every site. Items are written twice, since movers of earlier versions know only the site's own copy.
A change of driver reads the facts of every waiting table, 2,048 a round. A batch that an earlier version stored is copied to all sites when a new mover first drives it.
If its site is lost before that, it ends with its open lines refused and says so, and its moves are left to the operator.
