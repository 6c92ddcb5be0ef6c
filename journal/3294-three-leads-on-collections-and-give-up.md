# Three leads on collections and `give-up`

All were found by outside tests ([3015](3015-what-the-further-fixes-cost.md)).

**A cancelled collection left its `marked#` rows.** A purge erased them only in a table with a floor, and one that is cancelled before MIRRORING sets none. The purge of its target now erases them, which leaves one erasure for each copy. `GrowthTest.aCancelledCollectionLeavesNoProofs` failed before.

**`give-up` did not name `go-on`.** In a cut after a loss of power the catalog waits for the other sites, and `give-up` needs it. Its failure now says so. `MoverWaitsTest.givingUpInACutAfterALossOfPowerNamesWhatComesFirst` failed before.

**A collection stalls while a joining site is cut off.** That is no bug of collections. In the simulator it waited at `created`, and a plain move at `mirroring`. A joining site has replicas of the catalog, so that is a partition, in which P4 lets moves stall. The mover named the site, and the collection was erased after the healing.
