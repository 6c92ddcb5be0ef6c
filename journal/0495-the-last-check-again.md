# The last check, again

Someone who wrote none of the code repeated [0293](0293-the-last-check.md) on the code of 41f0421. The next change, cc63772, is to a node's catch-up, so most scenarios of disks, the soaks and three losses of power ran on that too. Nothing here ran on later code.
Each scenario had a virtual machine of 8 cores, mostly saturated, so the times say little about real machines. No run was repeated after a failure.

**No record had a wrong answer or a lost write, and all 33 long scenarios passed. Six seeds of the simulator failed**, in two ways, and neither is fixed.

## The simulator

Seeds 300,001 to 327,000 made 1,371,942 moves.

| seeds | what failed | why |
| --- | --- | --- |
| 300774, 311177, 323876 | A storage is never purged | A table is deleted and made again in a site that is then retired. The creation reaches the others, and the deletion never does. They serve the new table, and nothing orders the old one's purge. Traced for 300774 and 323876; the third looks alike |
| 307994, 309890, 314038 | A requested repair is not done after 4 minutes | 48, 78 and 29 repairs were served in those minutes, each reading for itself, and tables were still being finished at the end. In two of them a retirement had left one mover. 0293 had no such seed in 31,200, so the repair may have become slower; we did not compare |

The first costs only disk. A mover could write the missing deletion when it meets a later incarnation, but that changes the protocol, and would have voided this check.

**Without the comparison of the sites**, 54 of 200 seeds broke P1. A build without it failed the short `stranded` with 800 lost writes. The short `stranded-no-hints` passed on that build, as in [0290](0290-checking-the-new-lifecycle.md).

## Loss of power

Two sites 80 ms apart, each with three replicas, a dedicated builder and a machine for the services, all of 2 cores. Clients sent 600 requests a second, with batches and scans, while 12 of 24 tables of up to 30 MB moved, with the budget lifted.
Each builder sent over 10 GB. Before each start we deleted `pulse` in `run.dir`, as a reboot voids it.

| what lost its power | started on | requests |
| --- | --- | --- |
| one replica; 45 s later, a builder | 41f0421 | none failed |
| all ten machines, while both builders were sending | 41f0421 | served again within 30 s |
| all ten, after two replicas had been cut off from all other storage for 27 s | cc63772 | within 50 s |
| all ten; and again 19 s later, while the replicas caught up | cc63772 | within 25 s of the second |

One record spans all of it: 803 moves, 195 cancels and 122 rollbacks, 1,043,041 reads and 226,265 writes, **no violation**. No node logged an error or set a file aside.
As in [0424](0424-power-loss-after-the-cheaper-writes.md), these machines keep a direct write that was not synced, so this cannot show that the commit log flushes its device.

## The scenarios

All passed. Reads and writes are those of the main record. The seed is 1 unless it is given. The 43 runs made 10,522 moves, and checked 11,872,720 reads and 1,450,069 writes.

| scenario | on | moves | reads | writes | requests failed | |
| --- | --- | --- | --- | --- | --- | --- |
| `backlog` | 41f0421 | 7 | 228,251 | 24,345 | 0 of 38,943 | |
| `bad-disks` | 41f0421 | 360 | 485,232 | 61,608 | 0 of 149,813 | |
| `bad-disks` | cc63772 | 152 | 254,249 | 32,975 | 0 of 63,824 | seed 25, 20 faults |
| `bad-disks-wide` | 41f0421 | 146 | 235,280 | 34,485 | 0 of 69,468 | |
| `bad-disks-wide` | cc63772 | 116 | 185,288 | 28,036 | 0 of 49,797 | seed 24 |
| `clocks` | 41f0421 | 232 | 190,488 | 18,241 | 0 of 20,019 | |
| `cut` | 41f0421 | 54 | 356,870 | 49,190 | 0 of 112,852 | |
| `dead-destination` | 41f0421 | 225 | 197,398 | 19,265 | 0 of 23,640 | |
| `empty-disk` | 41f0421 | 78 | 253,628 | 20,423 | 3,140 of 29,865 | |
| `empty-disk` | cc63772 | 61 | 211,398 | 20,899 | 3,049 of 30,888 | |
| `flapping` | 41f0421 | 73 | 266,570 | 27,478 | 0 of 47,645 | |
| `full-destination` | 41f0421 | 335 | 219,864 | 20,678 | 0 of 27,419 | |
| `full-disk` | 41f0421 | 188 | 197,455 | 27,408 | 0 of 47,978 | |
| `ghost-promotion` | 41f0421 | 40 | 141,358 | 17,460 | 0 of 18,025 | |
| `kill-each-step` | 41f0421 | 53 | 178,393 | 23,035 | 17 of 34,128 | |
| `lag` | 41f0421 | 9 | 237,272 | 23,790 | 0 of 36,737 | |
| `long-lag` | 41f0421 | 9 | 374,379 | 48,623 | 0 of 112,139 | |
| `lost-hints` | 41f0421 | 12 | 191,093 | 18,191 | 0 of 19,860 | |
| `new-credentials` | 41f0421 | 237 | 386,510 | 46,286 | 0 of 104,332 | |
| `old-disk` | 41f0421 | 80 | 229,346 | 23,214 | 3,111 of 38,692 | |
| `old-disk` | cc63772 | 84 | 228,099 | 22,564 | 2,958 of 35,899 | |
| `overload` | 41f0421 | 75 | 657,235 | 116,118 | 411,479 of 741,729 | |
| `paused-node` | 41f0421 | 93 | 303,332 | 35,524 | 0 of 50,658 | |
| `planted` | 41f0421 | 7 | 207,415 | 20,502 | 1,080 of 28,235 | |
| `retire` | 41f0421 | 114 | 167,786 | 19,327 | 0 of 23,814 | |
| `retire` | cc63772 | 114 | 133,212 | 19,246 | 0 of 22,792 | |
| `rolling-restart` | 41f0421 | 149 | 138,977 | 17,680 | 0 of 18,416 | |
| `rush` | 41f0421 | 7 | 265,602 | 27,830 | 0 of 49,549 | |
| `site-crash` | 41f0421 | 31 | 193,045 | 18,801 | 3,275 of 24,941 | |
| `site-crash` | cc63772 | 27 | 150,970 | 19,133 | 3,325 of 26,084 | |
| `soak` | 41f0421 | 473 | 300,015 | 32,600 | 85 of 59,245 | seed 18 |
| `soak` | cc63772 | 831 | 441,711 | 54,566 | 426 of 126,442 | seed 20 |
| `soak-rings` | 41f0421 | 1,071 | 281,716 | 30,219 | 1,106 of 52,875 | seed 19 |
| `soak-rings` | cc63772 | 2,521 | 509,434 | 65,035 | 5,654 of 161,579 | seed 23 |
| `stale-servers` | 41f0421 | 97 | 216,212 | 22,088 | 425 of 29,742 | |
| `stranded` | 41f0421 | 726 | 455,969 | 57,921 | 0 of 138,905 | |
| `stranded-no-hints` | 41f0421 | 780 | 505,370 | 62,160 | 0 of 153,548 | |
| `two-bad-disks` | 41f0421 | 193 | 569,011 | 74,518 | 40,197 of 229,566 | seed 16, 20 faults |
| `two-bad-disks-wide` | 41f0421 | 113 | 240,114 | 33,325 | 11,507 of 76,162 | seed 17, 26 faults |
| `two-bad-disks-wide` | cc63772 | 263 | 292,929 | 45,089 | 11,581 of 112,447 | seed 22 |
| `upgrade` | 41f0421 | 68 | 195,858 | 26,010 | 0 of 43,755 | |
| `upgrade` | cc63772 | 61 | 204,862 | 26,919 | 0 of 45,824 | |
| `woken-mover` | 41f0421 | 157 | 193,524 | 17,264 | 0 of 17,349 | |

- `two-bad-disks` had 20 faults where 40 are usual, and the four soaks together made 4,896 moves where each asks for 5,000, for lack of time. Its seed is the one with which the disk did not fill in 0293.
- `cut` purged its move 27.9 s after healing, of 120. `backlog` was read back in 7 s of 60. Moves ended 18.8 and 19.8 s after the lags.
- **The "normal" p99 of writes was too high to be a strict yardstick**: 144 ms in `paused-node` and 60 in `rush`. Under their faults it was 17, 13 and 17 ms, so they had no need of it.

**A catch-up is slow in the farthest site.** In three rounds of five, two bad disks in `ap-south` took five minutes to mend, against under one in the others, and the site refused requests meanwhile. A node made 35 pulls of about 8 s.
In one pull 6 s passed before any row was read, and four of four stack dumps were in Cassandra's `SystemDistributedKeyspace.startRepairs`, which writes to its repair history for each token range in turn. That may also be the slow site of 0424.

A node that starts on a damaged disk logs some hundred `IndexOutOfBoundsException`s for writes that arrive before it knows any token. It does not acknowledge those.

## What covers each promise

| promise | check |
| --- | --- |
| P1 to P4, and the other rules of a record in [guarantees](../docs/guarantees.md) | every scenario, the simulator, the losses of power |
| A kill, pause, cut or restart costs time, but no right answer | `kill-each-step`, `site-crash`, `paused-node`, `stale-servers`, `woken-mover`, `cut`, `flapping`, `rolling-restart`, the soaks |
| A node with an old or empty disk catches up before it answers | `old-disk`, `empty-disk`, the four of bad disks |
| Damaged files and full disks are survived | those four, `full-disk`, `full-destination` |
| Power may fail on any number of nodes; a builder keeps nothing that matters | the losses of power |
| Clocks may show any time | `clocks`, the soaks, the simulator |
| "Sites agree up to" and a finished repair keep their word; lost hints and gaps are made up for | `backlog`, `planted`, `lost-hints`, `stranded`, the simulator |
| The limits on time, and upgrades, retirement and new credentials | the scenario that guarantees names for each |
| A retired copy is purged | every scenario; **broken** in three seeds |
| A hold stops background work within a second, and endangers nothing | **none here.** No scenario and no seed holds a site or sets a limit. `MoveCases` and `BatchTest` do without random faults, and [0490](0490-attacking-the-new-paths.md) did by hand |
| The budget's shares, and clients' p99 in a batch | **none here**: that is the rig's |
| An import is slowed in a backlog; a round costs nothing for idle data; the bounds on large reads | **none here** beyond the table of mixed sizes. Unit tests and benchmarks |
| Exports, backups and deletions under real faults | only the export in `retire`. Deletions are left to the simulator |

Direct reads and the nodes' budgets are outside the simulator, whose nodes always have room. The scenarios run both.

## Are the changed tests as strict?

Since e7a84db no older scenario's limit, timing, workload or seed has changed, and neither has the checker of records.

| change | |
| --- | --- |
| `theRepairAfterACutBeginsWithNoBurst` now counts keys on offer | **Weaker.** It bounded a rate at 400 keys a second. It now bounds what is outstanding, by the code's own limits. Only the long `rush` holds the effect on clients, and CI does not run that |
| `aMoveCarriesAStrandedWrite…` | The same deadline, but **it no longer shows that the move carries the write**: a round may. The early settling that it tested is gone. P1 at `consistent` is checked as before |
| `RequestHedgerTest` no longer demands that a slow node is spared for a while | An assertion less, for a heuristic that was removed |
| `PaceTest` became `PacerTest` | Four tests of fairness between tables have no successor. Eight other test classes went with their classes |
| The simulator's checks leave out fenced and retired sites | Unchanged in runs without a retirement. In the others, who remains is asked of the code under test, and no check compares that with who was named |
| `retire` waits for each server, and demands a refusal from each | Right, as each hears by itself, and stricter |
| `DamageCases` and `BulkOnNodesIT` ask for a load by file | As strict. They had lost their premise |
| `RollbackTest` counts fewer calls; a push sends only what is lacking | Stricter; and the same bound with one row that differs |
| The load gives up on a body that never ends | As strict: the request counts as failed, where the run hung |
| The story `a-cancel-races-an-expiry` looks for its event after a minute | Stricter: it waited up to four |
| `hintsBringEveryReplica…` waits for its rows as well as for the files to go | As strict: the same 3 minutes and assertions. No mover runs, so a hint that is deleted unsent still fails it |
