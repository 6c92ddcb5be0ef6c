# Two costs that stay, and two leads

All were found by a review. Nothing was built.

**A table keeps the facts of every move after a cancelled collection** ([3413](3413-an-expired-reservation-works-again.md)). They go with its next collection that has a later floor. They leave no order open. Pruning between the collection and the latest order would bound them, but statuses and purges read the orders in between, and a mistake there costs more than some rows. `GrowthTest.theCatalogForgetsTheMovesAfterACancelledCollection` is expected to fail.

**A restore prolongs a retired site's deadlines** ([3702](3702-a-retired-sites-backup-expired-early.md)). Only a backup of a retired site needs that, but a cell does not say where it was saved. Earlier servers refuse a longer cell, and existing backups would lack the field. Undoing 3702 would lose documents. `ChangeTest.butARemainingSitesBackupKeepsIt` is expected to fail. The test of 3702 now saves its cell in the retired site, and asserts the same.

**Earlier servers pass over the rows of [3531](3531-racing-moves-dropped-a-left-log.md).** That is so, and the changelog says to restart all before relying on that `410`. By reading it only comes late: no ack covers a lost log, so the first new server that looks expires the feed. Writing the old row too would bring back [3530](3530-a-lost-log-expired-other-tables-feeds.md).

**A mover that starts while the catalog is away answers the first token with 503.** That is meant ([0942](0942-a-first-token-came-back-to-the-hosts.md)), and both releases do it: the token may have been revoked. `FirstTokenRestartsTest.itNeedsTheCatalogOnceAndThenNoMore` shows that it is admitted afterwards.
