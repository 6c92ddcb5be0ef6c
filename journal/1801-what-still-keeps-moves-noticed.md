# What still keeps moves noticed

Unless it says otherwise, a run is of `lab bench move --megabytes 500 --rate 2000 --warm-up 20 --quiet 8` on 32 cores, after [1800](1800-a-fills-files-are-built-once.md). No request failed, and every answer was right.
Each line is one run. Hosts differed, and *stolen* is how long the machine's cores waited for the host's, so only large differences count.

| | MB/s | µs a row | p99 ratio of reads / writes | stolen, s |
| --- | --- | --- | --- | --- |
| files built once | 13.3 | 652 | 3.73 / 5.3 | 744 |
| the same, with the quick compiler alone and a large first heap | 20.8 | 427 | 2.69 / 2.02 | 69 |
| with the first fix below, the first three that were dropped, and a read-back from the cache | 15.5 | 461 | 2.31 / 1.61 | 272 |
| that, with huge pages and without `SyncRestraint` | 36.0 | 367 | 9.99 / 11.2 | 283 |
| that, with huge pages and the restraint, on tmpfs | 45.9 | 325 | 5.17 / 5.81 | 168 |
| **with both fixes** | 21.0 | 457 | 1.62 / 1.70 | 17 |

## Two faults of the pacing

The counts by thread showed most of the copy on ordinary threads, and not in the idle class: 83 s of 87 in the first line.

1. `Starvation` took a piece that waited for the disk for one that got no core. It now asks the kernel how long the thread waited for a core.
2. A piece is paid for beforehand at the last one's cost. After a cheap piece, every node began dear ones on all its threads, which filled the machine, and so starved the idle class in earnest.
   A node now begins no more pieces of a priority than its budget has cores, unless one has taken 100 ms.

In the last line 63 s of the copy ran in the idle class, and under 1 s on ordinary threads. The nodes paused 25 times, where they had paused 240 times.

## Beside 1f396deb

In turns, on a host that was busy until the last run. The newer commit also has that day's cheaper requests. The ratio of 1.05 only says that writes were slow in the quiet window before it.

| | 1f396deb | with both fixes |
| --- | --- | --- |
| MB/s | 9.6, 7.5 | 13.4, 17.4, 23.3 |
| µs a row | 612, 873 | 548, 469, 380 |
| p99 of reads during the move, ms | 46.9, 39.4 | 26.3, 18.2, 9.6 |
| p99 of writes during the move, ms | 108.5, 107.1 | 63.5, 44.8, 16.8 |
| p99 ratio of reads | 2.86, 7.5 | 3.74, 3.79, 1.93 |
| p99 ratio of writes | 3.03, 12.8 | 4.89, 4.87, 1.05 |
| stolen, s | 1,478, 1,136 | 1,017, 725, 240 |

## The other targets

Each is one run in one site of three nodes, with both fixes, and nothing was tuned for them. Only the split had a quiet host. The last two had 8 cores for all processes and the load.
There the search for capacity found just 3,522 requests a second, and 80% of that kept only 3.4 cores busy, so those two are easier than they sound.

| | requests a second | result | p99 of reads / writes before, ms | during | after | target |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 moves among 70,000 tables of 5 documents | 2,000 | 37 s | 14.1 / 34.4 | 44.1 / 78.3 | 14.4 / 21.2 | 120 s, within 1.25 |
| 3 million documents, from 16 shards to 256 | 2,000 | 32 s | 3.3 / 4.9 | 6.9 / 10.4 | 2.3 / 4.5 | 10 GB in 75 s |
| `lab bench move --megabytes 500`, at 80% | 2,817 | 13.5 MB/s | 8.4 / 14.7 | 52.1 / 94.1 | 16.0 / 30.3 | 40 MB/s |
| a node with 1 GB, killed, emptied and rebuilt at 60% | 2,113 | 18 s | 20.4 / 32.3 | 30.2 / 45.2 | 11.9 / 20.9 | no failure, and under 2 times |

No request failed in any. Against the window after it, the rebuild's ratio is 2.5 and not 1.5. The small moves have time to spare, so pacing their steps is the next thing to try.

## The limits

- **The steps, and not the bytes.** With `--megabytes 10`, the same 48 moves cost 67 s of CPU and took 5.0 s, in which the p99 of reads rose 5.5 times. That alone is 133 µs for each row of 500 MB, and 60 MB/s would allow 8.3 s in all.
  About a quarter of it was the compilers'. In the simulator a move in four sites makes 900 calls to nodes, of which 39% ask for marks and 36% go to the catalog. None of those is within a node's budget.
- **One disk for twelve nodes.** A client's sync went from 0.8 ms to 1.4 to 1.8, and the restraint then held the nodes at 5 to 11% of their cores, where they had had 25%. Without it moves are twice as fast and clients four times as slow, so it stays.

## Dropped

| change | why |
| --- | --- |
| Sharing every turn's calls to the catalog, and not only those after the fourth | In the simulator, 24 moves made 2,732 such calls and not 6,251. The real run showed no clear gain, and stories whose traps catch one call went differently. It is the first to try again |
| Gathering for longest at 32 tables, and not at 64 | At 24 the simulated moves took 3.8 s and not 2.6, with no fewer calls |
| Slices of 32 MiB | The budget, and not the lanes, limited the rate |
| Huge pages for the heap | The quiet loops took 1.92 and 2.05 cores against 2.14, which is within the noise |

A wrong guess: that ingests caused the compactions. In a run with RocksDB's log, all 161 files of a node went to the last level.
