# A rehearsal on 144 machines

A rehearsal on 144 virtual machines in four sites, with round trips of 70 to 200 ms between sites and 2 ms inside one. All had 2 cores and
8 GiB, except 12 with 6 cores, which held the catalog or made load. They were set up from the release archive with `decant deploy render`, without TLS.
Their network runs through tunnels on their own cores, and their processors differ by up to a factor of two. **Each figure is from one run**, of
minutes, so the JIT is in all of them. The raw figures are in scale.json (`docs/scale.json` at 8daf97dd).

All of this is from before mirror writes were dropped, moves began at a rate, and hints paced themselves (journals 0101 and 0110 to 0112), and before hedges stopped multiplying the work of a ring that is behind (0120). It has not been repeated.

In short: the coordination scales to 600 servers and 70,000 tables. Clients do notice moves on machines this small, and **replication settles too slowly after a cut**.

## Scaling

Rings of 12, 24 and 48 nodes at commit 6099a94, each with one machine for a server and a mover, and one for load, for every three nodes.
Each moved 64 tables, of 0.5, 1 and 2 GB in all.

Moves and requests against storage nodes (`docs/scale.png` at 8daf97dd)

| storage nodes | 12 | 24 | 48 | 48 over 12 (target 3.4) |
| --- | --- | --- | --- | --- |
| moves under traffic, MB/s | 5.0 | 9.3 | 17.6 | 3.5 |
| their p99 over that before, reads / writes | **9.1 / 20** | **2.9 / 4.9** | **4.0 / 9.9** | |
| moves without clients, MB/s | 16.9 | 36.0 | 76.0 | 4.5 |
| their CPU, µs a row, idle cost included | 988 | 812 | 682 | |
| requests a second served when overloaded | 4,824 | 9,567 | 15,967 | **3.3** |
| CPU, ms a request, at 233 a second a node | 6.0 | 6.0 | 6.5 | |

- **None of the moves under traffic counts**, since p99 was far over 1.25 times. The pace then had a floor of 8 MB/s a mover, too much for these machines. It is now 2 MiB/s a site.
- **Requests miss the target.** The ring of 48 was still sending 30 MB/s between sites, which we take for hints and repair left from its loading, and two of a site's 12 nodes
  were near their limit while others were half idle. Neither was fixed.

## The customer's shape

Each site had 9 `hot` nodes, 6 `cold`, 3 for the catalog, 150 API servers on 15 machines, and 2 movers. Servers and movers ran commit f315ca7, and
storage nodes 318919a. Traffic was 2,400 requests a second, zipfian, 5 reads to 1 write: about a third of what the rings above suggest, not half.

70,000 tables were usable in every site after 358 s. Then they were filled, and one table of 7 million documents beside them. That import ran at 25 MB/s, which is
faster than the sites could replicate it. It left up to 1.8 GB of hints on three nodes of each site for the rest of the runs, and was stopped before it ended.
So the checks below judge what clients wrote during each run, and not the imported documents.

| | without moves | 1. a batch | 2. a split | 3. a batch under faults |
| --- | --- | --- | --- | --- |
| what moved | | 5,000 tables, 243 MB | 6.2 GB, 16 to 256 shards | 5,000 tables, 278 MB |
| until promoted | | 344 s: 52,000 tables an hour, 0.7 MB/s | 457 s | 918 s, with 604 s of cut |
| read p99 / p99.9, ms | 37 / 59 before 1; 27 / 60 before 3 | 65 / 98 | 42 / 80 (before: 32 / 52) | 35 / 54 until the first fault |
| write p99 / p99.9, ms | 53 / 81; 36 / 85 | 161 / 263 | 96 / 187 (before: 60 / 89) | 54 / 100 |
| failed requests | 0 | 0 of 815,800 | 0 of 206,995 | 6,569 of 2.46 million |
| violations | | 0 | 0 | **1,062**, see below |
| MB/s between sites, all causes | 94; 4.6 | 31 | 11 (before: 9) | 7.4 |

- **p99 misses its limit** in all three: by 1.7 and 3.1 times in the batch, 1.3 and 1.6 in the split, and 1.3 and 1.5 in the second batch.
- Each batch was a fifth splits from 16 to 256 shards, and the rest moves to `cold`. 100 of each were cancelled. None was rolled back.
- **The split was of 6.2 GB, not 21**, and was hot (1,600 requests a second) only for its first 130 s. The pace held it to a few MB/s then, and to about 55 MB/s once the clients had gone.
- A handshake with 150 servers took 63 ms, and 144 ms at p99. With servers paused, the longest took 11.1 s.

| cores busy, as the kernel counts them | `hot` (72) | `cold` (48) | catalog (72) | 600 servers (120) | 8 movers (8) |
| --- | --- | --- | --- | --- | --- |
| without moves, before 3 | 22 | 8.5 | 19 | 17 | 0.8 |
| during 1 | 52 | 16 | 36 | 28 | 2.7 |
| the largest process, MB resident | 4,857 | 4,767 | 9,496 | 158 | 920 |

### The faults

| fault | that site's clients |
| --- | --- |
| a `hot` machine replaced by one with an empty disk | none failed; p99 49 / 133 ms. It had caught up 96 s after it started |
| ten servers paused for 20 s, twice, while a catalog or `cold` machine lost power | none failed. Those sent to a paused server waited for it |
| ten servers cut off from storage for 20 s, while a `hot` machine lost power | 1,598 of 35,709 failed in that minute. The load does not fail over, and a server without storage answers 503 |
| a site cut off for 10 minutes | 0 of 359,105 failed; p99 22 / 31 ms |
| a `hot` machine lost for good, unplanned | 32 failed in that site during the whole run |
| healing | The last 327 moves were purged 54 s later. But **4,746 requests failed in 20 s**: that site's servers lost their leases. We take it that hints swamped its catalog nodes |

**The violations.** Each of 8 recorders read 3,000 of its writes back in every site, until 10 minutes after healing. 1,062 of those reads still lacked a write
from another site, and P1 says that it becomes readable everywhere once replication settles. No read was stale within a site. We looked up the 40 that the recorders
printed. All were safe in the site that took them. 31 were in tables for which we then asked for a repair, and were readable in the other site within a minute. The other 9 were still not.
So we found nothing lost, but replication had not settled. The cut's hints stood behind those of the import, which drained at about 85 KB/s a node, and no repair round over 70,000 tables
had ended. `decant status` said so: the sites were known to agree only up to a time before the import. [Journal 0008](0008-what-broke-first-at-scale.md) says what should change, and [0101](0101-settling-after-a-cut.md) what has changed since. This run has not been repeated.
