# What a request costs

**Targets**, against the bare driver on the same ring with the same zipfian 5:1 traffic: total CPU within 1.3 times, p99 within 1.5 times, and 80 µs of server CPU a get.

**Result.** CPU is met, p99 only in one run of four, and the 80 µs only by a saturated server.

`decant lab bench requests --megabytes 30 --quiet 6 --turns 2`, on a quiet virtual machine of 32 cores, four sites, half of capacity. Each line is one run. No request failed, and no promise was broken.

| nodes, servers | commit | requests/s | CPU ratio | p99 ratio, reads / writes | server µs a get / a put, at requests/s a server |
| --- | --- | --- | --- | --- | --- |
| 12, 8 | a9ebb9c | 2,018 | 1.22 | 1.54 / 2.54 | 580 / 1,290, at 250 |
| 12, 8 | c6df98e | 1,607 | 1.12 | 1.07 / 1.23 | 212 / 420, at 1,600 |
| 4, 4 | a9ebb9c | 9,871 | 1.30 | 2.23 / 2.12 | 148 / 312, at 2,500 |
| 4, 4 | c6df98e | 10,995 | 1.30 | 1.94 / 1.12 | 107 / 212, at 4,000 |

The two commits serve a request in the same way. What differs is the last column's method, which now sends that traffic to one server (puts at a third of the rate), and noise:
the second line is flattered by a round of repair that fell into the driver's turn. Its movers' CPU was counted for the driver then, and is not now; without it the ratio is 1.15.
Medians are steadier than p99: reads take 1.35 to 1.6 times the driver's, and writes 1.6 to 2.1 times.

YCSB (`decant lab bench ycsb --records 30000 --warm-up 20 --quiet 8`, 12 nodes, 64 threads in one site, whole-record updates, reads verified), one run:

| workload | operations/s | p99 ms, reads / updates |
| --- | --- | --- |
| A, 50% updates | 2,900 | 31 / 78 |
| B, 5% updates | 11,000 | 17 / 33 |

## Where the time goes

A profile at 2,000 requests/s has no peak: kernel 18%, the JIT 16% (a minute after starting), the driver 14%, being descheduled 11%, our HTTP layer 10%, Netty's
codec 7%, the adapter 6%, and the protocol itself 4%. The same code takes 141 µs a get with 4 connections and **45 to 54 µs with 64**, where the thread never sleeps (a busy machine).
So the cost is waking up with cold caches, twice a request, and it falls as load rises. Storage pays the same way: 3.6 to 5.2 ms a request on 12 nodes here, which is also why the CPU ratio is the better one there.

Four servers side by side on one ring, at 1,000 requests/s each, so that all met the same noise:

| variant | the loop's µs a request |
| --- | --- |
| as it is | 184 |
| CQL protocol 4, which has no checksummed segments | 172 |
| the serial collector | 177 |
| both, and Netty without its recycler and leak detector | 163 |

None was taken: 11% does not reach the target, and gives up a checksum.

## Why a put stays at twice the driver's time

It reads the key's version first, and then writes. We looked for a way to overlap the two: write at the clock's time while reading, and write again higher if the read shows a greater version.
But that greater version may be a concurrent write that came *after* ours had been read by someone. Writing again would then make one put take effect twice, on exactly the hot keys. It was not built.

**Wrong guess:** that thread hops and allocation were the lever. There were no hops from the first version on, and no collector thread used even 0.5% of the loop's CPU.
