# The move against its baseline

    ./decant lab bench move --megabytes 400 --tables 24 --rate 1000 --warm-up 20 --quiet 10 --json

One quiet machine of 32 cores, four sites of three nodes, 80 ms. The baseline is `5b64853` with `--cql-only`, against `dbfd293`, in turn. It is
400 MB and not the default 2 GB, so that six runs took twenty minutes; the traffic is about half of the capacity that the runs measured (1,900-2,600). No run had a failed request or a violation.

| | MB/s | CPU µs a row | bytes between sites, a byte | p99 ratio: read, write, moving | small move p95, s |
| --- | --- | --- | --- | --- | --- |
| baseline | 7.7 | 1,690 | 3.31 | 15.6, 32.5, 32.6 | 3.4 |
| | 8.3 | 1,460 | 3.28 | 11.8, 26.8, 26.9 | 3.0 |
| | 8.6 | 1,350 | 3.31 | 13.5, 31.2, 35.4 | 3.5 |
| **now** | 8.2 | 182 | 0.06 | 1.03, 1.06, 1.18 | 2.5 |
| | 6.7 | 318 | -0.09 | 1.09, 1.08, 1.31 | 6.2 |
| | 10.2 | 252 | 0.10 | 1.05, 1.09, 1.25 | 3.8 |
| `rawCopy`, in the first of those | 28.0 | 783 | 3.18 | 17.7, 97.8, 102 | |
| `rowByRow`, likewise | 4.0 | 5,690 | 3.97 | 38.7, 46.8, 48.0 | |

**Met.** It is as fast as the baseline, and clients hardly notice where they saw 12 to 33 times their p99. It costs less than `rawCopy`. What crosses between sites is lost in the noise of the traffic's own.

**Missed.** It has under a third of `rawCopy`'s speed, which takes no care of clients. Small moves are under 3 s in one run of three.

**These figures flatter it.** The JIT was still gaining: the same traffic took 9.2-11.1 cores before the move and 8.1-8.2 after. Against the
window *after* the move, the p99 ratio is 1.37-1.47 for reads and 1.23-1.33 for writes, and the CPU is 450-530 µs a row, which is how `rawCopy` is
counted. Against the mean of both windows it is 350-375 µs. The truth lies between, and a warm-up of minutes would tell where. Compaction that was put off (0042) comes on top.

**Where the rest goes.** Loading and comparing are about 120 µs a row in four sites (0040, on a faster machine), and a load alone ran at 25 MB/s with no clear effect on p99 (0043). I take the
rest to be the moves' steps and the mirror writes, which the pace cannot steer and answers by slowing the copy. That is where to look next.
An earlier run, whose pace had been misled (0044), moved 22 MB/s at 2.7 times the p99.

## At full size

One run of `./decant lab bench move --json`, commit 45251f7, on the same kind of machine. It took 746 s, and our time limit then ended it as it was cleaning up. The moves failed no request, and 13 million checked answers showed no violation.

| 2 GB | MB/s | CPU µs a row | bytes between sites, a byte | p99 ratio: read, write, moving |
| --- | --- | --- | --- | --- |
| now | 5.9 | 408 | 0.08 | 1.06, **1.38**, **1.55** |
| `rawCopy`, which failed 54 requests | 21.0 | 898 | 3.23 | 334, 394, 405 |
| `rowByRow` | 4.7 | 5,480 | 4.04 | 62, 67, 69 |

Small moves took 2.36 s at p95. **By its own rule this run does not count,** as the p99 of writes and of the moving tables is over the limit. The pace gave up most of
the speed and still missed, which fits the guess above: what clients feel is not the bytes that it steers.
