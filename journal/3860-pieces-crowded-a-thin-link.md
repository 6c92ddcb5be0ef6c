# Pieces crowded each other off a thin link

**Found by** an outside test. At 2 Mbit/s, a table of 8 MB in four shards moved into a second site. After 48 MB had crossed, the move was still at `created`.

**Cause.** The window of [3565](3565-a-shard-never-crossed-a-thin-link.md) counted each piece by itself, so four pieces had four parts on one connection at the least. A timeout never narrowed it. A small piece, whose rows come with its load, passed it by.

**Fix.** One window counts the bytes of all parts and loads for a node. The oldest piece goes first, since a receiver drops one whose parts stop coming. The window begins at one part, and grows by each quick answer's bytes to what was allowed before. A timeout narrows it to one part, and fails what waits, so that a silent node holds a sender's room no longer than it did. A slow answer has the lag measured, or 3 s of it would keep the window narrow.

That move is now purged after 25.2 MB, for three replicas.

**A try that failed.** The same window began wide. The parts of its first burst timed out, but still crossed from the sockets' buffers, ahead of their repeats. Timeouts were seen for two minutes, and the move was at `created` after 48 MB again. A link that turns thin once the window is wide still pays for one such burst.

**Cost.** The window needs four round trips to reach 16 parts, once for each pair of nodes, and again after a timeout. That was not measured on a fast link. Each pair's share of the link must still carry a part in 15 s. Rows that the receivers must log still go in one call.

**Tests.** `ThinLinkTest.aTableMovesIntoAnotherSiteAndCrossesTheLinkOnce` failed before, with large pieces and with small. `aLagOfSecondsIsNotTakenForAThinLink` fails without the measurement.
