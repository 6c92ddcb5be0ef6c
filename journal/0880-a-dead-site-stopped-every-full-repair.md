# A dead site stopped every full repair

**How it showed.** In the simulator, as what [0586](0586-a-dead-site-kept-the-others-apart.md) left of `a-dead-site-stops-repair-between-the-others`. While one site was dead and not retired, the others did not get
each other's writes that no log listed any more. A requested repair mended nothing, nor did the periodic one, so rings without change logs had no repair at all. The catalog's lists, with the revoked tokens, were not settled.
And a mover that started after the logs had overflowed did nothing for the others until the next write.

**Cause.** All of these read at a quorum of every site. The repair for each site by itself skipped its gaps, and began only once a push had failed.

**Fix.** A full repair now has a `Reach`. While a site seems to be away (`SiteAbsence`), every site runs the same repairs again with a lesser one, as *stand-ins*:

| reach | for | a page is |
| --- | --- | --- |
| one other site | rings with change logs | read here, and its keys are pushed there. It needs no third site, and is tried until it is done |
| most replicas | the catalog, and rings without change logs | read at `QUORUM`, so that Cassandra mends the replicas that it asks |

A stand-in stores its progress under names of its own, ends no request, and moves neither a cursor that a move reads nor "sites agree up to". `LogRepair` and `SiteBySiteRepair` now share their handling of gaps (`GapRepair`).

| option that lost | why |
| --- | --- |
| `QUORUM` for all rings | With one of four sites dead it asks a single replica of the farthest, and with two it fails |
| writing the rows again, where they cannot be pushed | Each would become a hint for the dead site |
| an agreement that stands still as the sign of an absence | One silent node does that too, and it holds up no full repair |

**Test.** `DeadSiteTest`, with four sites, and `AgreementTest.aDeadSiteDoesNotKeepTheOthersApartWhereNoLogListsTheWrite`, which was expected to fail. All of `DeadSiteTest` fails without the fix.
Once by hand, on four real sites with one dead: 3,000 writes of a cut, which their log had dropped, were in the two other sites 56 s after the mover started. The reads at `QUORUM` have been checked only in the simulator.

**Cost.** From 20 s into an absence or a cut, in a cluster of three sites or more, each site reads the tables once for each other site, within the same rates as before. When the site is back the real repair reads them again. Since [0891](0891-every-cut-began-a-reading-of-the-tables.md) that begins after an hour.
A new partition, `stuck-repairs`, which older movers ignore and each mover reads every 10 s.

**What stays.** Cassandra has no read at a quorum of some sites. So the catalog and rings without change logs need a majority of all replicas, which two dead sites of four do not leave, and with one dead the farthest site may need a second pass.
The audit record waits for every site. A requested repair still fails after an hour in which it got no further, though its stand-ins go on.
