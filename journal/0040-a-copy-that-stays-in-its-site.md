# A copy that stays in its site

**Problem.** Through CQL every row is parsed, logged, put in a memtable, flushed and compacted on twelve replicas, and crosses to three
other sites that already hold it. Our nodes run our own `main`, so they can do better among themselves.

| question | options | choice |
| --- | --- | --- |
| Who writes the SSTable? | the mover, with `CQLSSTableWriter`; a source replica; **a target replica** | The target knows its own compression and replicas, and the work lands on the ring that is being filled, not on the one being relieved. The others not built |
| How do the other replicas get it? | each writes its own; Cassandra's streaming; **they fetch the finished file** | Compression is most of a load (below), so it is done once a site. Streaming's threads and syncs are not ours to slow down. The others not built |
| Small tables? | local mutations; a file each; **a shared file**; no copy at all | A mutation waits for a sync in each shard, and a starved thread would hold a memtable's lock. No copy: built, below |
| The wire? | HTTP; Netty; **blocking sockets** | One end lives among Cassandra's pinned jars. A callee says "working" four times a second, so 2 s of silence tells a paused node from a slow call |

**What it costs**, in µs of node CPU for a 1 KB row in one site, LZ4 to Zstd, without traffic, on a busy machine:

| | load | compare |
| --- | --- | --- |
| three replicas, 500 MB, the nodes' first | 45.6 | 26.1 |
| the same, later runs | 17.9-24.9 | 8.5-14.5 |
| one replica: 500 tables of 400 KB, 16 shards each | 24.4 | 22.0 |
| 20 of 10 MB | 19.8 | 8.5 |
| 3 of 100 MB | 18.2 | 5.7 |
| 1 GB in 64 shards | 17.8 | 6.2 |
| 1 GB in one shard | 16.3 | 5.7 |
| 5 GB in one shard | 15.1 | 5.4 |
| 5 GB from one shard to 256 | 15.6 | 6.2 |

So the cost is flat from 10 MB to 5 GB; 10 GB was not tried. Three replicas cost hardly more to load than one. In a profile of loads, comparisons and a compaction, two thirds of a
target node's samples were inside Zstd.

**Large partitions are no dearer.** A point read cost 274-397 µs in a table of 16 MB shards, 296-338 µs in one shard of 1 GB and
268-298 µs in one of 5 GB; writing through CQL, flush and compaction included, cost 87, 62 and 63 µs a row. All in the page cache. A shard is
worth splitting for its request rate and for an even ring, not for its size.

**No copy for a small table** (`465c2ea`, measured with the skip forced for these tables). Twenty moves of 1,000 documents, 200 ms apart, four sites of three, under traffic:

| | median | p95 | CPU beyond the traffic's | between sites |
| --- | --- | --- | --- | --- |
| load, then sweep (two runs) | 3.0 s, 4.2 s | 3.9 s, 5.8 s | 84 s, 91 s | under 2 MB |
| sweep alone | 5.7 s | 7.1 s | 114 s | 138 MB |

The loser's run was the noisiest of the three and had no gathered mirrors, so only the last column is sure. It is enough: every site finds every row missing and writes it to all four.

**Wrong guess.** That rows would be what a small move costs. By the table above they are about a twentieth of those 4 CPU-seconds. I take the rest to be the catalog and the JIT, but did not profile it.
