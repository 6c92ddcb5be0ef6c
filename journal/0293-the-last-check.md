# The last check

Someone who wrote none of the code ran everything once more after the last fixes, on 63aeb75: the simulator, the long form of every scenario, the demo, and real losses of power.
Each scenario had a virtual machine of 8 cores. Most were saturated before any fault, with a median write of 0.1 to 2 s, so their times say little about real machines. Nothing was run twice on one commit.

**A loss of power on every machine at once destroyed the cluster.** That is fixed in 1e499ae ([0212](0212-a-list-that-was-never-synced.md)). No record that ran to its end had a wrong answer or a lost write.
**Three scenarios and one seed failed in other ways**: see [what is open](#what-is-open).

## Loss of power

Two sites of three machines with 2 cores, 80 ms apart, under `lab load` at 400 requests a second, with 8 of 24 tables moving. Before two nodes or a site lost power, two nodes were cut off from all other storage for 35 s.

| commit | what lost power | what the nodes did | the record |
| --- | --- | --- | --- |
| 63aeb75 | two nodes; later the other site | Each set aside 16 to 20 SSTables, nearly all sound, and caught up after about 85 and 100 s | 75 moves, 266,323 reads, 58,451 writes, no violation. 38,674 of 135,644 requests failed |
| 63aeb75 | all six, on that same cluster | Each set aside its schema. They caught up from each other, and **had no tables** | **Failed.** The cluster did not serve again, so no audit could end |
| 1e499ae | all six; later two nodes; later the other site | Each start found 12 to 27 blank lists. Ten of eleven set nothing aside, and caught up after 40 to 65 s | 144 moves, 357,290 reads, 68,963 writes, no violation. 39,440 of 168,508 requests failed |

The eleventh lost its power as it was finishing an SSTable, whose statistics were still empty and which had no list yet. It rightly set that and another half-written one aside, but called its disk damaged, and took 90 s.
That is safe, but a damaged disk may cost a full repair. There was no control with a commit log that is not synced, as [0082](0082-power-loss-and-cuts-on-separate-machines.md) had.

## The simulator

Seeds 100,001 to 131,200 made 1,075,007 moves. **One failed**, by not finishing: in seed 129533 the sites were not said to agree after 4 minutes without faults.
Two of its three sites end one full repair after another, while the time of agreement stays old. We did not find the cause.

## The scenarios

Reads and writes are those checked in the main record. None had a violation.

| scenario | | moves | reads | writes | requests failed | |
| --- | --- | --- | --- | --- | --- | --- |
| `backlog` | passed | 7 | 376,216 | 51,150 | 0 of 119,367 | read back in 56 s of 60; agreed in 240 s |
| `bad-disks` | passed | 162 | 473,092 | 63,203 | 0 of 155,383 | 36 faults, seed 11 |
| `bad-disks` | passed | 111 | 385,772 | 54,829 | 0 of 128,978 | 36 faults, seed 12 |
| `bad-disks-wide` | passed | 221 | 316,692 | 55,254 | 0 of 132,314 | 44 faults, seed 13 |
| `bad-disks-wide` | passed | 231 | 348,869 | 64,420 | 0 of 158,224 | 44 faults, seed 14 |
| `bad-disks-wide` | passed | 229 | 456,586 | 78,692 | 0 of 201,794 | 44 faults, seed 15 |
| `clocks` | passed | 133 | 146,243 | 18,565 | 0 of 21,305 |  |
| `cut` | **failed** | 12 | 438,449 | 57,706 | 0 of 138,503 | see below |
| `dead-destination` | passed | 113 | 412,204 | 21,664 | 0 of 30,450 |  |
| `empty-disk` | passed | 17 | 230,758 | 22,675 | 2,958 of 36,671 |  |
| `flapping` | passed | 38 | 210,699 | 28,180 | 0 of 49,349 |  |
| `full-destination` | passed | 128 | 175,966 | 22,781 | 0 of 33,882 |  |
| `full-disk` | passed | 72 | 262,647 | 33,270 | 0 of 65,475 |  |
| `ghost-promotion` | passed | 26 | 188,139 | 25,355 | 0 of 41,592 |  |
| `kill-each-step` | passed | 74 | 312,139 | 40,124 | 30 of 85,214 |  |
| `lag` | passed | 9 | 189,652 | 25,296 | 0 of 40,969 | moves ended 24.9 s after the lag |
| `long-lag` | passed | 9 | 358,372 | 49,895 | 0 of 115,262 | 28.7 s after the lag |
| `lost-hints` | passed | 16 | 201,698 | 18,764 | 0 of 21,886 |  |
| `old-disk` | passed | 24 | 246,932 | 25,404 | 3,293 of 45,386 |  |
| `overload` | passed | 14 | 262,289 | 38,595 | 54,122 of 138,593 | recovered within 19 s |
| `paused-node` | passed | 44 | 274,393 | 39,614 | 0 of 63,344 | "normal" p99 of writes was 319 ms |
| `planted` | passed | 8 | 139,423 | 17,829 | 1,398 of 20,387 | read back 19 s after the movers woke |
| `rolling-restart` | passed | 141 | 136,437 | 17,328 | 0 of 17,428 |  |
| `rush` | passed | 7 | 327,150 | 47,049 | 0 of 105,730 | p99 of writes 426 ms after healing, 253 normally |
| `site-crash` | passed | 10 | 199,594 | 26,848 | 7,379 of 53,562 |  |
| `soak-rings` | passed | 513 | 261,612 | 35,666 | 1,477 of 68,521 | seed 19 |
| `stale-servers` | passed | 77 | 198,659 | 24,939 | 681 of 39,596 |  |
| `stranded` | passed | 474 | 575,951 | 88,858 | 0 of 232,021 | the reads due at 30 s had ended by 33 s |
| `stranded-no-hints` | passed | 503 | 606,607 | 84,877 | 0 of 220,312 | by 32.4 s |
| `two-bad-disks-wide` | passed | 156 | 266,658 | 45,158 | 15,015 of 115,115 | 26 faults, seed 17 |
| `woken-mover` | passed | 146 | 157,862 | 19,893 | 0 of 25,340 |  |

These were stopped for lack of time, and so have no last audit:

| scenario | how far it got | its record until then |
| --- | --- | --- |
| `new-credentials` | had **failed** in its first step | not checked |
| `two-bad-disks`, seed 16 | 10 of 14 faults, and had **failed** in the next round | 444,185 reads, 79,968 writes, no violation |
| `soak`, seed 18 | 83 of 450 moves, on the slowest machine | 328,203 reads, 63,405 writes, one `PHANTOM`: a read 3 s before we killed the clients. A write is recorded when it ends, and writes were taking 4 to 19 s, so we take its write for one of those. That is not proven |
| `bad-disks` on 1e499ae, seed 21 | 8 of 24 faults. Its second round took about 400 s; we did not look why | 275,046 reads, 49,772 writes, no violation |

No other scenario ran on 1e499ae, which changes only how a node checks its files at a start.

`decant demo` on 2 cores passed, with 112,691 reads and 25,485 writes checked. But **it took 543 s, and 198 of its 33,349 requests timed out**. Its median read took 4.5 s before the move began.

## What is open

- **`cut` missed its 2 minutes.** 120 s after healing, its move was still `created`, and waited in every site for the recent writes to be carried. All moves had ended about 70 s later. It took 89.8 s in [0290](0290-checking-the-new-lifecycle.md).
  We do not know whether the machine or the changes of [0281](0281-four-limits-on-time.md) made the difference.
- **`new-credentials` failed too many requests**: 818 of 72,445 through its first step, 777 of them on closed connections. But 530 of 3,234 had failed before any fault, with a median read of 10 s. Four sites with TLS may not fit this machine; we did not find who closed the connections.
- **`two-bad-disks` could not deal a fault**: "the disk did not fill". We did not find why.
- **Seed 129533**, above.
- **`rush` and `backlog` passed, but that does not close them.** `rush` was measured against a "normal" p99 of 253 ms, and `backlog` had 4 s to spare.
- The soaks made about 600 moves, where `--moves` asks for 5,000.

## Are the changed tests as strict?

| change | |
| --- | --- |
| `ghost-promotion` keeps its file's name | As strict: it still demands that the fact is absent before and has spread afterwards |
| `planted` cuts off the writing site | As strict on two sites, and on four the rows are missing from three |
| `stranded` reads by key | Stricter in time, but **narrower**: at 30 s it reads only the 200 keys of its batch. The other clients' writes are scanned when the move is `consistent`, and at the end |
| `a-repair-ends-between-two-sweeps` | It breaks P1 without the comparison of the sites, in each of three seeds |
| `longLapse` is gone | The server now forgets its cache in more cases. The new story and the rewritten one each break P2 without their rule, in each of three seeds. No seed reaches the clause for a lease longer than half of `logKeep` |
| `whatAQuorumHadAcknowledgedLiesBeforeItsMarks` | Stricter: the old form passed on logs that held nothing, and the new one finds each row in two logs before their marks. It allows a repeat after a mark, which nothing forbids |
| The simulated read repair skips replicas that have the row | The replicas end up with the same rows, as in Cassandra. Fewer rows are logged by chance, so a missing repair is no easier to hide. It does ease the test of the repair's pace that had failed, whose limit is unchanged |
