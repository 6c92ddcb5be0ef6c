# A fill in two passes

**Problem.** The store's design was checked in a randomised C++ model, in which a fill is atomic: one snapshot reaches a replica whole, with its baseline. A real shard has up to 500 GB.
Its fill takes hours, outlives movers and nodes, and has to be verified. Three things had to be decided that the model left open.

## Which snapshot, and which baseline

| option | why not, or what it costs |
| --- | --- |
| One snapshot for the whole fill | It dies with its node, and until then keeps every overwritten and purged row on the disk. Not built |
| A snapshot for each piece, and one baseline | Each piece must find its keys among all that was logged since the baseline: 62,500 pieces of 8 MB, each reading hours of log. Not built |
| A snapshot and a fresh baseline for each piece, and the least of them as the lineage | Unlogged rows then lie beyond the lineage, and a purge takes the lineage to account for them. Not built |
| **A load like that, and then a verification** | Built. The verification had to be there anyway |

The verification's source covers its quorum after the load. The receiver fetches what differs, logs it, and also logs any row that the source no longer has. So the lineage can be the source's own mark, which lies above every baseline of the load.
A filled shard takes no more unlogged rows. A copy between replicas is the same two passes.

## Who knows that a fill is whole

A mover's checkpoint cannot: the receiver's disk may have been put back since. So each receiver counts what *its own run* has verified, in memory, and marks the shard filled by itself. The mover asks a quorum at the end, and repeats the shard if it must.
One receiver that restarts copies from a neighbour. If two restart during one verification, that shard is loaded and verified again, and that second try does not resume from checkpoints.

A receiver that missed the load would have fetched the whole table in the verification, and logged it, so that it crossed between the sites. It now declines a piece that it was not sent and that differs in over half of its hashes.

## What the model said

Each line is the model with these passes in place of its own, on the same 500,000 histories. A load there reaches any subset of the keys.

| variant | histories that failed |
| --- | --- |
| A shard that was never filled is compared in full, but only at its purge | 24 |
| It is compared in full at every carry | 5 |
| And an operator who opens a lost shard has its unlogged rows logged first | 0 |

All failures were beyond the limit of one lost disk. In the two that were read, a late load landed on emptied disks, and was then the only copy. With no such comparison at all, 15 of 200,000 other histories failed.
The first 30,000 histories of the first variant had all passed, and we took it for right.

## An early cancel

That comparison made the cancel of a half-loaded table cost 12.6 s of the nodes' CPU, as much as the table's whole move. Now each load says where its rows came from, and a replica remembers that for its run. Only after a restart does it compare.
The story `an-early-cancel-reads-no-table` shows that nothing is read. This last change was not put into the model, and its CPU was not measured again.

## A shard that comes from several

The first lineage had one vector for each storage. When shards merge, the least of their lineages is empty, and the greatest is false. We wrote the least, and every carry after a merge then compared in full: the story `shards-are-merged-without-an-extra-pass` failed.
A lineage now speaks of ranges of hashes.

## What it costs

198 MB in 200,000 documents, one site of three nodes, no traffic, on three cores of a machine whose load was 70 to 90. Trust only the rough size.

| | seconds | CPU s of the three nodes |
| --- | --- | --- |
| the first move after the start | 10 | 19.4 |
| later moves to `hot`, with no profiler on | 6, 8, 7, 7, 7, 7 | 10.8, 14.9, 15.3, 14.8, 11.3, 12.8 |
| to `cold` | 10, 8 | 15.0, 14.6 |
| a rollback | 1 | 0.5 |
| a purge | 1, 1 | 0.2, 0.4 |

That is 55 to 77 s for a GB, where the prototype of [1400](1400-a-store-of-our-own.md) took 10 and Cassandra 32, on a table five times as large and another day.
A profile of the ninth move was flat: 17% was still the compiler, 12% garbage collection, 13% building files, 11% RocksDB's iterators, and nothing else above 2%.
Each of the three receivers decodes the rows and builds its own file. Building it once at the source was not tried.
