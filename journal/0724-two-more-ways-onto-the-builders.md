# Two more ways onto the builders

**How it showed.** Siblings of case `plans-put-tables-on-builders`. A rollback put a table back that had been drained off the builders, and a topology could keep the catalog there.

**Cause.** [0600](0600-the-builders-take-no-tables.md) closed the placement only to new storages.

**Fix.** Such a move is not `undoable` once it is promoted, and its rollback gets `409 old-copy-expired`. A cancel before the promotion is taken, as the table has not left. A topology with `catalogRing: builder` is refused.

**Tests.** `PlacementTest.aMoveOffTheBuildersCanBeCancelledButNotRolledBack`, and a line of `TopologyFileTest.aMistakeIsNamed`.

**Cost.** A deployment whose catalog is on a ring of that name can no longer be rendered.
