# A removed ring stopped a site's `replicatedUpTo`

**Found by** an outside test. An emptied placement was removed, and its ring switched off. `replicatedUpTo` stood still from then on, and a retirement's dry run said that it might lose everything since.

**Cause.** The time is the least over all placements, and a closed one is never forgotten.

**Fix.** A placement is left out once a removal has closed it and then found it empty by every site's facts. The removal already recorded that for feeds, with the closing's stamp, so adding the placement again voids it. `EmptiedPlacements` now reads that record for both. Being closed would not do: an order may race the closing, and a placement that loses its name to a rival counts as closed with its tables. The movers' gauge and the status use the same times.

**Cost.** Two more reads of the catalog for each status, in a cluster that has a closed placement.

**Tests.** `PlacementTest.aRemovedRingThatIsSwitchedOffHoldsBackNoSitesTime` fails without the fix. Two beside it show that a placement which is only closed, or is added again, still counts. `AgreementClaims` used to skip an answer that lacked a placement, and now holds one that lacks a removed placement to every write.
