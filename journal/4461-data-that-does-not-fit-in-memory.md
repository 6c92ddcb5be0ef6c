# Data that does not fit in memory

**The problem.** Every figure for requests was of cached rows, and a node is to hold 4 TB. A get may read one block on each of its two replicas. That is only possible if the indexes and filters stay in memory, and nobody had added them up.

**The count.** Two million rows of 1,000 bytes with a table's keys, in ingested files, a tenth of them written again. Keys were drawn evenly, and RocksDB's own counters gave the blocks. They count misses of the node's cache, whatever the page cache has. One run each; the counts hardly vary.

The indexes took 8.5 MB, three times as much as the filters' 2.8. Each entry spelt out a key whose first 17 bytes are its neighbour's. For 4 TB that is 17 and 5.6 GB.

| blocks for a get on one replica, by rows to cache | 10 | 125 | 250 | 500 |
| --- | --- | --- | --- | --- |
| adcda592 | 0.94 | 1.35 | 1.98 | 2.49 |
| one key in 16 spelt out: 1.8 MB of indexes | 0.94 | 1.03 | 1.19 | 1.99 |
| and nine tenths of the cache kept for them | 0.94 | 1.02 | 1.03 | 1.66 |
| an absent key, with both | 0.03 | 0.04 | 0.04 | 0.17 |

**What was taken** is the smaller index, and a share that depends on the cache's size. Nine tenths would be wrong: write buffers are charged to the same cache, and a new block would then have no room in which to be used a second time. A cache of 8 GiB or more now gives the buffers a quarter, not half, and indexes, filters and proven blocks 70%. That share was not measured, as no cache here was so large.
By arithmetic 4 TB of 1 KB documents need 9 GB for both, and so a cache of 16 GiB. **The default of 8 GiB is enough for 2 TB,** so a topology can now size the cache apart from the heap. Files that were written earlier keep their large indexes until they are compacted or moved.

| not taken | why |
| --- | --- |
| No filters in the last level | Every insert would read a block on each of twelve replicas |
| Ribbon filters | They save a sixth of what is left, and are said to take several times the CPU to build, which every move would pay. Not tried |
| `multiGetByteBuffers` | This build of RocksDB has no io_uring, so it would read one block after the other |

## On a cluster

One site of three nodes with caches of 100 MiB, and 1.1 GB of documents. The files' pages were dropped from the page cache four times a second. There was no TLS, and no compaction happened to run.

| for one request, on all nodes | blocks of rows | of indexes and filters |
| --- | --- | --- |
| a get, keys drawn evenly | 2.13 | 0.00 |
| a put | 3.06 | 0.00 |
| five gets to a put | 2.43; 2.41 | 0.00 |
| the same, zipfian | 1.31; 1.03 | 0.00 |

So a replica reads one block, and the rest is presumably filters' false answers and gets that asked the third replica. A put reads its old row once on each replica: its version's read leaves the block in the cache. The loop reads only what is in memory, as it did before.

## Many keys

A lookup of many keys read them one after the other on one thread. Now each lookup that takes over 60 µs asks for one more thread, up to eight, so keys in the page cache cost no wake-ups. A hundred keys from the device took 6.0, 3.5, 4.2 and 4.1 ms, in turns with 16.1, 12.6, 15.7 and 16.2. A lookup of one key no longer takes a snapshot.

## What still binds

Each miss is handed to a thread and back, also if the page cache has the block. On one-core machines that was a quarter of a node's samples. RocksDB has no read that fails in place of waiting for the device, so the loop cannot try it first.
And a cached block of 8 KiB is there for one document of 1 KB. Moves were not measured with data beyond memory.
