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
