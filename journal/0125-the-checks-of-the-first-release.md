# The checks of the first release

The runs of the fault scenarios and the simulator on Decant 0.1, before moves and repair used change logs.

**The last check** was of commit 708cd08, one run each. No run found a violation, but **`site-crash` failed**. Commit a44e0da mends that, and changes only how a node starts on a damaged disk.
The scenarios ran three or four at a time, on 8 cores each of one machine, whose memory and disk they shared with each other and with other tests. In all, 4,202 real moves were promoted: not 10,000 on this code.

| run | result |
| --- | --- |
| the long form of each of the 21 scenarios | 20 passed: 2,013 moves, 7.0 million reads, 597,000 writes in the 21 |
| on a44e0da: `old-disk`, `site-crash` and `empty-disk`, and 3 soaks (one with three replicas a site) | all passed: 1,961 moves, 2.0 million reads, 168,000 writes. The soaks' last moves finished in 14 to 23 s |
| the simulator, 23,187 of the seeds 1 to 24,000; time ran out for the rest | all passed: 1,003,027 moves |
| `cut` | 0 of 24,021 requests failed in that site. A waiting move was purged 20 s after healing |
| `paused-node`, far below capacity | no request failed, and p99 was at most 1.4 times normal |
| `backlog` | **narrowly**: settled in 51 s of the 60 allowed |
| `rush` | p99 of writes was 1.1 times normal, of the 5 allowed. That of reads was 2.2 times |
| `overload` | 84% of capacity was still served, and it recovered in 19 s. But **the excess waited and was seldom refused**: 64 of 205,049 failures were 429s, the rest were the clients' own limits and timeouts, and p99 of reads was 30 s. That run's clients opened no more connections than a server lets in (journal 0231) |
| power loss on 6 machines of one core, in two sites with no added delay, at 200 requests a second: a whole site, which started again while cut off; later two replicas, twice. Each time two nodes held the only copies | no violation in 80,374 writes and 228 moves. The site was back by itself 43 s after the power. **The two replicas took 120 s**, and their site was down meanwhile; then 29 s, once Java was told of two cores |

**Why `site-crash` failed.** `old-disk` had just put back a disk that was copied during a compaction. The node passed over the half-written files and caught up, but left them there, and its next start, after kill -9, died on them.
The start after that worked. Such files are now set aside. With those very files planted, the old code died and the new did not; that is the evidence, since a scenario's copy may or may not hold one.
A half-written file that already has its `Statistics.db` is not recognised, and could still cost one start.

**Why one core is slow to catch up.** Cassandra writes a repair's history on the thread that must also take the answers, so each of those writes timed out: 24 s for a pull.

**At scale, replication was too slow to settle.** Ten minutes after a cut had healed, 1,062 reads still lacked a write from another site. None was found lost. See [scale](0127-a-rehearsal-on-144-machines.md).
Hints and repair have changed since, and were measured on one machine only. `backlog` settled in 51 s and not 114, and p99 in `rush` was 3.8 times normal and not 33. **Both passed narrowly** (journal 0101). Hedges have since become more patient, and a ring 70% busy
no longer failed requests after a cut. But **in the first run of each after that, `rush` failed and `backlog` had not settled in time** (journal 0120). The repair was given a higher floor, and both passed the last check. **A paused node's p99 missed its limit** in one run of three at half capacity, and in both runs at 65% busy or more (journal 0102).

**Earlier runs** were on 2027-01-04, on virtual machines of 8 cores and of 2, and on several commits while the code was still changing. Journals 0081 and 0082 have the details.

| run | result |
| --- | --- |
| the long form of each of the 19 scenarios | no violation, and every limit kept; but `paused-node` was then too lax about latency |
| 10 soaks: 826 faults, 14,861 moves, cancels and rollbacks promoted (1,236 with three replicas a site, the rest with one; 1,992 without the bulk service) | no violation in 3.3 million reads and 506,000 writes |
| commit fe9a615, the last with mirror writes: every long form, 7 soaks of 6,562 moves, and a million simulated moves | all passed |
| commit e16faf4: every long form, 7 soaks of 5,763 moves, a million simulated moves, and power loss on 12 machines | all passed, `backlog` and `rush` narrowly. One soak's last moves took **82 s** of the 120 allowed. A rehearsal had **failed** `rolling-restart` by 1 request, which 31b07e4 mended (journal 0083) |
| a 10-minute cut, on one machine | 0 of 24,444 requests failed in that site. A waiting move was purged 40 s after healing |
| a 10-minute cut, on 12 machines near their capacity | no violation; 0 of 304,631 failed in that site. **In the 50 s after healing, until the load ended, half of its requests failed** |
| a 10-minute lag, with `retain` 0 | no violation. A move was purged 12 s into it |
| power loss of a whole site, and of two replicas that held the only copies, on 12 machines | no violation in 92,000 writes. The site served again after 40 and 60 s, by itself |
| a paused storage node, on 12 machines | no request failed, but **p99 was 4 to 5 times normal** near capacity, and writes took 1.7 s in a run that came 4 minutes after the cut |
| the stricter `paused-node`, once, on a machine busy with other work | no request failed, but **it failed its limit**: over 30 s of pause, p99 was 3.1 times normal for reads and 4.0 for writes. The first 2 s, and a dead node, were within it |
| three times capacity | 80% of capacity was still served, the rest was refused, and all was normal 17 s later |

The scenarios can fail. Each of these was taken out of a copy of the code or its settings, and the run that should notice was repeated:

| without | noticed by |
| --- | --- |
| the version read | `clocks`: 345 violations |
| writing to both storages | `flapping`: 1,209 |
| the handshake | `stale-servers`: 16 |
| leases | `stale-servers`: 579 |
| a sweep in every site | `dead-destination`: 3,331 |
| a node's catch-up | `empty-disk`: 4,432; `old-disk`: 4,576 |
| continuous repair | `lost-hints`: 158 |
| a synced commit log | the power loss: 6,732 |
| the lease check *after* a call; reading both storages; keeping a superseded target live; copying deletion markers | **not noticed** in one short run each. The simulator catches them |
