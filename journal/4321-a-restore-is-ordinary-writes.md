# A restore is ordinary writes

## The options

| | cost | what it must get right |
| --- | --- | --- |
| A move whose fill reads the chain, in every site | Argued: about a move's | A lineage for rows that no storage ever had, cancels and rivals, and equal deadlines in all sites |
| Nodes of one site write the files' rows at their quorum | Measured below | Nothing new: replicas merge, log and stream them |

The second was built, and the first was not tried.

## The rules

The creation's order names the point, so no site can learn of the primary without it. Until a fact says that the table is whole, its view has no live storage. Servers never cache such a view, so the end of a restore needs no handshake. The site that wrote the rows is whole at once, and the others after a barrier. A move is refused until then, since a collection could drop a marker before the file with the deleted document has been loaded.

Because the rows are ordinary writes, they could fill a disk up to clients' own limit, and delay other tables' replication. `RestorePace` keeps a fill's reserve, and slows down behind a backlog. Its first form compared the free bytes with the placement's own, and so saw no danger on a disk that other tables had filled.

## What it costs

`lab bench backup --megabytes 300 --movers 1`, in one site of three nodes on three shared cores: 165, 133 and 135 µs a row, and 36 to 45 s, with the compactions that follow. With only the first compiler it was 136, 139 and 139. Every restored table was equal to its source.

**That misses the target of twice a move's CPU,** by about three times if a move takes 24 µs. An average table of 21 GB would take about 2,800 core-seconds in the first site, which is five minutes only if its groups' nodes give it ten cores. The budget paces only the reading of the files: the replicas take the writes as they take clients', two files at a time for each node. Clients' p99 beside a restore was not measured.

What stands in the way is the write path itself. The files already have sorted rows, so the first option remains the way to a move's cost.
