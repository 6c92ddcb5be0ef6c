# The builders take no tables

**How it showed.** Case `plans-put-tables-on-builders`: `plan rebalance` and `plan drain` proposed the placement `builder`, the emptiest hot one, and `apply` took that.
The tables then had one copy in a site, and lost acknowledged writes when a builder got a new disk during a cut.

**Cause.** Only a sentence in the documents set that placement apart.

**Fix.** A `Placement` on the ring `builder` is closed by construction, whatever the configuration or the catalog says. Plans, creations, moves, batches and restores
all ask for an open placement already. Adding a placement on that ring is refused. A table that is there stays in service, and `plan drain builder` moves it off.
`split-hot` leaves out the tables of a closed placement, since one such line would refuse the whole plan.

**Tests.** `MoveAdvisorTest.proposesNoMoveToTheBuildersAndDrainsThem` and `PlacementTest.noOrderPutsATableOnTheBuilders`. `aTableThatIsOnTheBuildersCanLeave` guards the way out.

**Cost.** Like any closed placement, it is listed only while it holds something, and its disks are not in `decant status`.
A move there that was ordered by an earlier version goes on. For rollbacks see [0724](0724-two-more-ways-onto-the-builders.md).
