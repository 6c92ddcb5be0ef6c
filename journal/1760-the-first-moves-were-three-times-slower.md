# The first moves on the new store were three times slower

## The first measurements

`lab bench move --megabytes 500 --rate 2000 --warm-up 45 --quiet 20`: four sites of three nodes on 32 cores, the two commits in turns. Every answer was checked, and no request failed.
Other tenants of the host took CPU in the first two pairs, so 8daf97dd is below the 43 MB/s that it has shown on a quiet one.

| | 8daf97dd | 3cafaf5e, on the new store |
| --- | --- | --- |
| MB/s | 25.7, 29.5, 39.8 | 8.6, 10.4, 9.3 |
| µs of CPU a row | 559, 501, 441 | 874, 723, 903 |
| p99 of reads during the move, ms | 155, 119, 76 | 38, 34, 11 |
| p99 of writes during the move, ms | 277, 197, 116 | 102, 88, 30 |
| p99 of reads / writes before it, ms | 8.4 / 16.8, 8.9 / 16.9, 6.0 / 10.3 | 6.5 / 12.4, 5.4 / 12.2, 3.7 / 6.0 |
| requests a second at capacity | 12,825, 13,363, 15,628 | 22,206, 19,838, 32,994 |
| seconds to start the 28 processes | 46, 39, 36 | 21, 22, 20 |

So requests were cheaper, and moves far dearer than the prototype of [1400](1400-a-store-of-our-own.md) had promised. [1500](1500-a-fill-in-two-passes.md) had measured fills without traffic, and found a flat profile.

## The cause

Under traffic, a profile of the nodes showed files being built, read back, and written through the write-ahead log, after which they were flushed and compacted. RocksDB ingests no file that *spans* a key of a write buffer, even one that the file lacks.
Every piece has such keys: the few that clients wrote since the baseline are logged, here or in another site. In three sites that detour took 7% of the nodes' CPU in the writing thread, where clients wait for it, and its flushes up to 8% more.
Zstd at its usual level took 8 to 15%. Packing a piece for each of its three receivers took about 3%, on the loop.

## Options

| option | verdict |
| --- | --- |
| Let the ingest flush the buffer | It stops all writers, and raised their p99 54 times in the prototype. Not built |
| Keep loaded rows in a column of their own | Overwritten rows would never be reclaimed. Not built |
| Keep an unfilled shard's logged rows under another prefix, and fold them in at the end | No file would ever overlap. But streams, carries and the verification would all have to read two places. Not built, and the next to try if tables are so hot that the stretches below are short |
| **Cut the piece at those keys, and make a file of each stretch of 256 KiB or more** | Built. A write that arrives meanwhile now spoils one stretch, and not the whole piece |

With it came Zstd's level 1, and packing a piece once, on a worker. The three were measured only together, with `--warm-up 20 --quiet 8`, and in another run than the table above. Pieces of 2 MiB took turns with them.

| | pieces of 8 MiB | of 2 MiB |
| --- | --- | --- |
| MB/s | 10.5 (noisy host), 14.5, 16.7 | 9.6, 11.1, 11.8 |
| µs a row | 702, 535, 467 | 714, 636, 598 |
| p99 ratio of reads | 9.95, 3.48, 3.11 | 2.11, 2.32, 2.42 |
| p99 ratio of writes | 15.6, 3.73, 3.03 | 2.12, 2.39, 2.59 |

Smaller pieces are gentler and slower, and neither is within 1.25. They also leave four times the files, so 8 MiB stays. The other is two constants in `StoreLimits`: `pieceBytes` 2 MiB, and `gatheredBytes` 8 MiB.

A wrong guess: that the detour explained most of the cost. The machine is still about 8 cores busier during a move, whether that runs at 10 MB/s or at 17.
