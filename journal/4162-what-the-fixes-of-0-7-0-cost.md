# What the fixes of 0.7.0 cost

These are the format level, homes, bequests, foretold rows, the rule for erasures and the bounded carries together, at 9b889e25, against 1827d500. Each comparison had three alternating runs on a quiet machine of 32 cores. No request failed, and no promise was broken. No fix was timed by itself but the foretelling ([4100](4100-rows-from-another-site-are-foretold.md)).

**Requests:** `lab bench requests --rate 6000 --megabytes 100 --warm-up 30 --quiet 10`, in four sites. CPU is that of nodes, servers and movers.

| | 1827d500 | 9b889e25 |
| --- | --- | --- |
| µs a request | 1,058; 1,006; 937 | 1,057; 1,046; 1,095 |
| Reads' p99 in all windows, ms | 4.0 to 5.5 | 4.1 to 5.8 |
| Writes' p99 in the first window after the idle one, ms | 9.7; 9.6; 9.0 | **71.1; 23.1; 44.1** |
| The same in the other two windows | 7.2 to 9.3 | 6.9 to 8.1 |

The median CPU is 5% higher, which three runs can neither show nor rule out. The first window's writes are slower in every run, and nobody has looked for the cause. [3806](3806-costs-runs-and-leads-of-0-6-0.md) saw something like it.

**Moves:** `lab bench move --sites 1 --megabytes 3000 --tables 8 --rate 3000 --warm-up 20 --quiet 8`, counted [in turns](4161-the-benchmarks-of-moves-count-in-turns.md). For that, dbe405f2 was applied to 1827d500.

| | 1827d500 | 9b889e25 |
| --- | --- | --- |
| MB/s | 109; 134; 131 | 136; 129; **91** |
| µs a row | 48.7; 41.5; 41.1 | 40.4; 42.2; 38.4 |
| Reads' p99 over held | 2.66; 1.96; 2.34 | 2.31; 2.21; 2.15 |
| Writes' | 2.66; 2.32; 2.65 | 2.73; 2.54; 2.39 |
| Moving tables' | 2.72; 2.18; 2.73 | 3.51; 2.58; 2.53 |

So moves cost what they did, and both commits are far outside the limits on p99. The 91 is one unbroken batch of 33 s, where the other five took 20 to 23, for no known reason. The moving tables' ratios rest on about 2,000 reads and 350 writes, which is too few. Writes are hurt more during the disk work after the promotion than before it: the candidate's ratios until then were 1.9 to 2.0.
