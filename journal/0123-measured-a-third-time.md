# Measured a third time

After 0120 to 0122. Four sites of three nodes on 32 cores, traffic at half of the capacity that each run found. No run had a failed request or a violation.

## Old against new, in turn

    ./decant lab bench move --megabytes 700 --no-references --json

Old is `a9c4f8d`. New has the time slices, the smoother disk and the convoy, and aimed at 1.2. This machine is slower than that of 0121 and 0122.

| in order | requests/s | MB/s | CPU µs a row | p99 ratio: reads, writes, moving | p99 ms, reads / writes: before, during, after |
| --- | --- | --- | --- | --- | --- |
| old | 1,229 | 10.6 | 368 | 1.18, **1.39**, 1.42 | 7.1 / 10.9, 7.9 / 14.5, 5.9 / 9.6 |
| new | 1,105 | 10.9 | 331 | **1.28**, 1.12, 1.50 | 5.9 / 9.8, 6.8 / 11.0, 4.4 / 14.9 |
| old | 1,056 | 24.1 | 264 | 1.19, **1.26**, 1.35 | 8.0 / 13.7, 8.8 / 15.3, 6.1 / 9.9 |
| new | 1,342 | 8.5 | 403 | **1.30**, 1.21, **1.51** | 5.0 / 8.7, 6.1 / 9.9, 4.2 / 7.6 |
| old | 1,273 | 11.9 | 331 | 1.12, 1.15, 1.25 | 6.8 / 11.1, 7.1 / 11.9, 5.7 / 9.6 |
| new | 1,105 | 6.5 | 375 | 1.21, 1.16, 1.37 | 5.5 / 9.1, 5.8 / 9.8, 4.3 / 7.5 |

**Here the number did not improve.** One run of three counts for each, and the new one is slower. Clients are better off: during the new moves their p99 was mostly below what it had been with the old code before its moves began.
But the limit is a ratio, and what made the quiet p99 lower made it harder. The old pace also went faster for a wrong reason (0122).

We keep the changes. A cluster that has run for a day has no JIT in its p99, and on such a cluster the old code made 6.0 MB/s and still missed (0121).

## At full size, `708cd08`, aiming at 1.15

One run of 2 GB on the slower machine, at 1,501 requests a second. **It counts, with nothing to spare.**

| | MB/s | CPU µs a row | bytes between sites, a byte | p99 ratio: reads, writes, moving |
| --- | --- | --- | --- | --- |
| the move | 14.7 | 259 | within the noise (-0.007) | 1.22, 1.25, 1.36 |
| `rawCopy` | 27.1 | 845 | 3.2 | 37, 102, 103 |
| `rowByRow` | 5.4 | 5,370 | 3.7 | 89, 92, 91 |

p99 in ms was 5.4 / 9.5 before, 5.9 / 10.9 during and 3.9 / 6.8 after. Small moves took 0.87 s at p95. `lab bench requests`, next on that machine, was as before: CPU 1.27 times the driver's,
p99 1.38 times for reads and 1.74 for writes, and 158 µs a get.

Two more, with the same pace, on the faster machine and without the references. Both count, and they differ by 2.4 times in speed, for a reason that we did not find.

| requests/s | MB/s | CPU µs a row | p99 ratio | p99 ms: before, during, after |
| --- | --- | --- | --- | --- |
| 4,379 | 33.3 | 173 | 1.18, 1.17, 1.29 | 3.7 / 6.1, 4.1 / 7.0, 3.1 / 5.9 |
| 3,111 | 13.7 | 175 | 1.19, 1.13, 1.37 | 3.7 / 6.6, 3.9 / 6.8, 2.9 / 5.3 |

## A batch

5,000 moves of 2 GB, on the faster machine, with the pace aiming at 1.2.

| | tables | requests/s | until promoted | p99 ratio: reads, writes |
| --- | --- | --- | --- | --- |
| `e16faf4` (0112) | 70,000 | 5,003 | 692 s | **1.39, 1.61** |
| with 0121 and 0122 | 70,000 | 5,105 | 347 moves in 320 s; we ended it, with an ETA of 2,000 s | one site's servers saw 3.7 to 11 ms for reads, against 4.0 before |
| and longer breaks, and reclaiming every 2 minutes and not every 30 s | 6,000 | 3,833 | 662 s | **1.63, 1.64** |

With a true quiet p99 to keep, the batch crawled at 4 to 10 MiB/s, and clients were no better for it. The disk was 85% busy, 70 points of that for the commit log. A compaction of 262 MB ran for a minute on all twelve nodes.
In the last run, a read passed over some 200 files. **None of that depends on the rate of the moment.**

So a copy that has crawled for 20 s now stops for 10, and learns what clients see anyway. That is unbiased about the copy, but **it excuses whatever earlier moves left behind**, and the last line shows the price:
the batch ends, and is further over the limit (4.4 / 7.9 ms before, 7.2 / 12.9 during, 4.5 / 7.8 after). Neither way counts, and we chose the one that ends. The last two lines differ in too much to say what each change gave.

## What we would try next

- **Fill each commit log segment before it is used.** Its syncs write metadata about 1.2 times each, which was 29% of the disk's time. Blocks that were written once would need only the file's time stamp.
- **Stagger flushes and compactions among a site's replicas**, so that a quorum can pass over the one that is busy, and charge them to the pace.
- **A longer warm-up in the benchmarks.** In all six runs above, reads were 15 to 25% quicker after the move than before it. The pace cannot know that, and the ratio counts it.
