# 2390. The figures of 0.5.0

Every run here had a fresh virtual machine of 32 cores that ran nothing else. Its host had other tenants: "stolen" is the time for which its cores waited for the host's, added up over the run.

## 500 MB in four sites

`lab bench move --megabytes 500 --rate 2000 --warm-up 20 --quiet 8`, in turns with 53ef2a98, which is 0.4.0. No request failed, and no promise was broken.

| commit | MB/s | µs a row | p99 of reads / writes before, ms | during | after | ratio of reads, writes and moving tables | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 53ef2a98 | 21.9 | 490 | 5.0 / 8.3 | 10.9 / 24.1 | 5.2 / 10.1 | 2.17, 2.90, 3.02 | 175 |
| 57d77ba1 | 19.9 | 396 | 5.1 / 10.2 | 13.3 / 41.5 | 3.9 / 7.1 | 2.88, 4.62, 5.09 | 461 |
| 53ef2a98 | 24.5 | 466 | 5.5 / 16.1 | 10.1 / 19.8 | 4.2 / 7.1 | 2.05, 1.72, 2.08 | 82 |
| 57d77ba1 | 27.2 | 380 | 4.7 / 9.1 | 8.8 / 18.9 | 4.1 / 7.8 | 2.01, 2.22, 2.20 | 49 |
| 53ef2a98 | 23.5 | 438 | 6.9 / 19.8 | 10.8 / 19.6 | 3.9 / 7.0 | 1.91, 1.40, 2.14 | 62 |
| 57d77ba1 | 28.3 | 371 | 5.4 / 8.6 | 8.8 / 19.3 | 4.4 / 7.4 | 1.85, 2.40, 2.30 | 60 |

By the medians, moves are 16% faster and a row is 18% cheaper. The writes' ratio is worse in every turn. In the last two that is because the quiet p99 is lower, while that during moves is the same.

## Calls for documents

One consumer drained 200,000 changes through the Java client, in the cluster of `lab bench reads --sites 2 --servers 1 --movers 1 --docs 200000`. Every change was right.

| commit | changes a second, warming up | in the next three drains | stolen, s |
| --- | --- | --- | --- |
| 53ef2a98 | 12,676 | 15,334, 16,647, and our time limit | 8 |
| 8dd42fcb | 23,766 | 25,433, 25,316, 25,981 | 0 |
| 53ef2a98 | 13,401 | 15,433, 17,788, 18,437 | 13, with the next table's run |
| 8dd42fcb | 24,088 | 25,400, 26,313, 25,592 | 9, likewise |
| 53ef2a98 | 15,584 | 16,613, 17,210, 18,149 | 0 |
| 8dd42fcb | 25,998 | 27,142, 26,902, 28,820 | 0 |

That benchmark ran once, beside `lab bench rounds --movers 1 --quiet 4 --kilobytes 1 --documents 200000`, on 16 cores each. A cell lists the three rounds.

| | 53ef2a98 | 8dd42fcb |
| --- | --- | --- |
| a get's median, µs | 791, 563, 627 | 791, 671, 575 |
| with `atLeast` | 699, 507, 501 | 763, 675, 519 |
| a prefix's newest 20 | 1,335, 1,111, 891 | 1,383, 1,055, 1,087 |
| CPU µs of a get, and of that page | 1,026, 616, 814; 1,874, 1,440, 1,280 | 894, 780, 680; 1,830, 1,406, 1,436 |
| changes a second over HTTP | 27,385, 26,844, and our time limit | 26,902, 29,286, 28,260 |
| a put's median with 1 client and 32, ms | 2.54, 2.76, 2.55; 5.01, 4.87, 4.41 | 2.86, 2.68, 2.50; 5.00, 4.96, 4.39 |
| a conditional put, over that | 2.35, 2.51, 2.43; 2.50, 2.52, 2.70 | 2.43, 2.57, 2.44; 2.46, 2.58, 2.56 |
| a patch | 2.33, 2.65, 2.48; 2.47, 2.51, 2.64 | 2.55, 2.55, 2.47; 2.45, 2.56, 2.53 |
| 200 votes, all counted, s | 4.43, 3.75, 3.72 | 4.47, 3.82, 3.69 |

We gave `reads` 130 s, which was too little: both runs were stopped before they timed a feed's delay. The older one reported the connection that this stop closed.

## Moves at 80% of capacity

`lab bench move --megabytes 500 --percent 80 --warm-up 30 --quiet 8` ran once, on 2bf5b455, with 104 s stolen. It found a capacity of 29,004 requests a second, and sent 23,203.
Tables moved at 9.0 MB/s, where the target is 40. The p99 of reads / writes was 65.9 / 145.8 ms before, 113.5 / 172.7 during, and 17.4 / 30.5 after, which gave ratios of 2.41 and 1.48. No request failed, and no promise was broken.

## The split of 10 GB

We stopped the only run of `lab bench split` after 490 s, on 2bf5b455, with 2 s stolen. Filling the table had taken 318 s, the warm-up began at 346 s, and no result had come.
The warm-up and the two quiet windows should take 55 s, which leaves about 90 s for the split. So it probably misses its 75 s, but we did not see how far it had come, and its record was not checked.

## Not taken

Time ran out before a second split, `lab bench size` with 200 nodes, the CPU of a request beside 8daf97dd's, and the 5,000 small moves. [The benchmarks](../docs/benchmarks.md) mark every figure that is older than this release.
Those of imports and a node's kill are from [2300](2300-what-is-left-in-a-request.md), of the idle node from [2260](2260-routine-work-in-step.md), and of reboots from [2280](2280-a-return-votes-before-it-copies.md).
