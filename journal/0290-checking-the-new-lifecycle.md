# Checking the new lifecycle, repair and catch-up

Moves, repair, catch-up, disk room, read limits and formats had all changed, and had met only short scenarios on two sites. Someone who wrote none of it ran
the simulator and the long form of every scenario, each on a virtual machine of 8 cores. Those differ in speed by up to twofold.

**No write stayed lost, and no read was stale in its own site. Four limits on time are still missed**: see [what is open](#what-is-open).

## The simulator

| commit | seeds | moves | failed |
| --- | --- | --- | --- |
| db50858 | 1 to 40,000 | 1,387,036 | **8**, all by not finishing |
| bcba7a3 | 1 to 15,500 and 24,001 to 39,500 | 1,073,335 | **1** |
| 29f7d62 | 9,001 to 40,000 | 1,083,585 | none |

- A replacement whose write had failed surfaced beneath an expiry, and the table's latest move stayed `superseded` for good (seed 33200).
- Retentions ended one in a turn, and each spared copy got an expiry of its own. With ten spared copies, or thirty deleted tables of one name, that took over four minutes (36733, 36747, 36819; four more had the same symptoms and were not traced).
  The first fix forgot a clock that is set back (29336).

## The scenarios

Reads and writes are those checked in the scenario's main record. None of those records had a violation. The starred runs had that commit's fixes on top of bcba7a3.

| commit | scenario | | moves | reads | writes | requests failed | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| db50858 | `backlog` | **failed** | 7 | 345,579 | 48,323 | 0 of 110,581 | the sites were not known to agree in 6 minutes; read back in 35 s |
| db50858 | `bad-disks` | passed | 168 | 495,208 | 75,398 | 0 of 191,762 | 52 faults, seed 1 |
| db50858 | `bad-disks` | passed | 167 | 542,032 | 78,847 | 0 of 201,235 | 52 faults, seed 2 |
| db50858 | `bad-disks-wide` | passed | 172 | 465,394 | 68,434 | 0 of 171,298 | 52 faults, seed 3 |
| db50858 | `bad-disks-wide` | passed | 215 | 292,399 | 42,647 | 0 of 93,973 | 52 faults, seed 4 |
| db50858 | `clocks` | passed | 58 | 143,168 | 18,415 | 0 of 20,900 |  |
| db50858 | `cut` | **failed** | 17 | 405,899 | 55,143 | 0 of 130,107 | the move did not name the site that was cut off |
| db50858 | `dead-destination` | passed | 153 | 203,913 | 19,942 | 3 of 25,435 |  |
| db50858 | `empty-disk` | passed | 23 | 218,987 | 21,146 | 3,133 of 32,068 |  |
| db50858 | `flapping` | passed | 29 | 202,759 | 28,013 | 0 of 49,779 |  |
| db50858 | `full-destination` | passed | 54 | 152,199 | 19,903 | 0 of 24,940 |  |
| db50858 | `full-disk` | passed | 64 | 223,204 | 27,973 | 0 of 49,249 |  |
| db50858 | `ghost-promotion` | **failed** | 24 | 41,153 | 17,498 | 0 of 2,536 | the test was wrong |
| db50858 | `kill-each-step` | passed | 65 | 234,493 | 30,489 | 51 of 56,544 |  |
| db50858 | `lag` | passed | 5 | 186,007 | 24,026 | 0 of 37,444 | moves ended 9.8 s after the lag |
| db50858 | `long-lag` | passed | 9 | 380,041 | 50,350 | 0 of 115,146 | 43.1 s after the lag |
| db50858 | `lost-hints` | passed | 32 | 182,464 | 18,067 | 0 of 19,849 |  |
| db50858 | `old-disk` | passed | 30 | 230,606 | 23,012 | 3,199 of 38,064 |  |
| db50858 | `overload` | passed | 45 | 357,406 | 60,886 | 116,724 of 272,776 | all refusals were 429; recovered in 12 s |
| db50858 | `paused-node` | passed | 42 | 259,080 | 37,639 | 0 of 57,266 | but "normal" p99 of writes was 606 ms |
| db50858 | `planted` | **failed** | 7 | 246,101 | 18,614 | 0 of 21,361 | the test was wrong |
| db50858 | `rolling-restart` | passed | 100 | 132,995 | 16,599 | 0 of 15,048 |  |
| db50858 | `rush` | **failed** | 5 | 241,542 | 31,989 | 0 of 61,375 | p99 of writes 730 ms after healing, 15.5 normally |
| db50858 | `rush` | **failed** | 5 | 291,676 | 36,045 | 0 of 74,228 | 269 ms, 28 normally. Begun as a spare before the first had failed |
| db50858 | `site-crash` | passed | 19 | 171,651 | 21,488 | 4,475 of 34,166 |  |
| db50858 | `soak` | passed | 808 | 537,669 | 79,198 | 1,456 of 201,635 | 95 faults |
| db50858 | `stale-servers` | passed | 100 | 179,868 | 24,432 | 492 of 37,013 |  |
| db50858 | `stranded` | passed | 391 | 319,161 | 48,005 | 0 of 108,915 | the lax form: read 59 and 65 s after the lag |
| db50858 | `stranded-no-hints` | passed | 338 | 360,648 | 47,773 | 0 of 108,458 | the lax form: 52 and 62 s |
| db50858 | `two-bad-disks` | passed | 201 | 767,784 | 116,943 | 35,116 of 350,323 | 40 faults |
| db50858 | `two-bad-disks-wide` | passed | 227 | 422,606 | 66,338 | 17,423 of 181,235 | 40 faults |
| db50858 | `woken-mover` | **failed** | 148 | 211,998 | 27,488 | 0 of 48,057 | a move of 6 MB took over 2 minutes |
| a0de3ec | `ghost-promotion` | passed | 49 | 168,538 | 21,349 | 0 of 29,425 |  |
| a0de3ec | `stranded` | **failed** | 343 | 345,344 | 43,193 | 32 of 94,876 | the same |
| a0de3ec | `stranded-no-hints` | **failed** | 143 | 262,423 | 36,420 | 32 of 74,489 | throttled moves took over 2 minutes |
| bcba7a3 | `backlog` | **failed** | 8 | 292,410 | 38,685 | 0 of 80,668 | read back just over its 60 s; agreed after 179 s |
| bcba7a3 | `lost-hints` | passed | 9 | 201,606 | 18,514 | 0 of 20,984 |  |
| bcba7a3 | `woken-mover` | passed | 148 | 153,379 | 19,678 | 0 of 24,277 |  |
| 485d8f4* | `bad-disks-wide` | passed | 159 | 301,053 | 48,975 | 1 of 112,096 | 40 faults, seed 5 |
| 485d8f4* | `cut` | passed | 32 | 391,392 | 52,653 | 0 of 123,914 | purged 89.8 s after healing |
| 485d8f4* | `planted` | passed | 8 | 152,040 | 19,211 | 1,735 of 24,677 | read back 20 s after the movers woke |
| 485d8f4* | `soak-rings` | passed | 516 | 370,273 | 47,949 | 3,473 of 108,646 | 70 faults |
| 485d8f4* | `stranded` | **failed** | 103 | 197,115 | 24,673 | 0 of 39,169 | the same |
| 485d8f4* | `stranded-no-hints` | **failed** | 473 | 461,085 | 58,644 | 0 of 140,712 | the same, and **a side record had 73 late reads** |

Two more were stopped: `soak-rings` on db50858 after 932 of 2,000 moves, as it was too slow to end (its first 455,726 reads and 81,660 writes had no violation), and a spare `paused-node`.

| failure | cause | what changed |
| --- | --- | --- |
| `backlog`, first | Deleting hints made the disk pass for damaged. That dropped its change log, and the full repairs among 8,000 tables took 7 minutes and more | Hints no longer count against a disk. A real gap still costs that much |
| `woken-mover` | By the logs, a stretch of the table of mixed sizes held far more than was guessed, and every other table waited a minute for its debt | Such a debt is paid in parts, behind smaller tables |
| `cut` | Once the other sites said why they waited, the status left out the silent one | It names both |
| `ghost-promotion` | It gave a planted file a name that is illegal since files have unique ids | The file keeps its name |
| `planted` | It cut off one site of four, and waited for a node to see no other | It cuts off the writing site |

## What is open

[0281](0281-four-limits-on-time.md) takes these up.

- **`rush`: the round of repair after a cut hurts clients for 10 to 20 s.** We blamed documents of 1 MiB, and were wrong: one run of each gave these.

  | `rush` with | p99 of writes in the worst of the first three 5 s, ms | in all 90 s, and normally |
  | --- | --- | --- |
  | no change, twice | 889, 473 | 730 and 15.5; 269 and 28 |
  | hardly any writes of large documents | 748 | 544 and 198 |
  | large documents counted as several keys in the round's pace | 1,661 | 1,083 and 152 |
  | no rounds at all | 125 | 125 and 101 |
  | only the urgent pace, in a round that follows a failed one | 243 | 185 and 79 |

  The last is one line in `KeyRepair.run`. It is not in, since it slows what `backlog` and `stranded-no-hints` already find too slow, and neither has been run to its end with it.
- **`stranded`: its two moves of 100 MB often take over 2 minutes.** Beside the table of mixed sizes the throttle stays at 2 to 4 MB/s, and smaller tables go first. `soak-rings` made 0.6 moves a second, where it once made 2 to 3.
- **`stranded-no-hints` missed its 30 s**: 73 reads, begun 30 to 38 s after the lag, lacked a write, which the checker reports as `LOST_WRITE`. The move was still copying. No read lacked one once it was consistent.
- **`backlog`** read its writes back in 35 s once, and in just over 60 once.

## Are the changed tests as strict?

- **`stranded` was lax.** It looked for the writes by scanning 100,000 documents, after waits of its own, so "30 s" was up to 65. They are now read by key, on time.
- **`repeat-repair` is rightly gone.** If a repair's site does not yet see the target as live, it has not confirmed `mirroring`, so every site's comparison is still to come, and covers what was acknowledged before the repair.
  If it does, the repair settles both storages. But the rewritten story caught nothing, and none told the race of journal 0006. `a-repair-ends-between-two-sweeps` does, and every story that claims to catch a rule now must.
- `lag`, `long-lag` and `overload` are stricter than they were; `dead-destination`, `backlog`, `rush` and `lost-hints` keep their limits. `lag` no longer pauses a server, which `stranded` does.
- Without the comparison of the sites, the short `stranded` finds lost writes, and the short `stranded-no-hints` does not. Without the settling before `mirroring`, both fail.
- **Still weak:** requests to the table of mixed sizes that fail count against no limit, and its load raises the "normal" latency that `rush` and `paused-node` are measured against.

## Promises that no fault scenario checks

That `copied` is true when shown; that no site's clock shortens a retention, table ids and late deletes (all three only in the simulator or the API's tests); that a move can be read for 30 days;
that "sites agree up to" stays within 5 minutes under traffic; two storages for under 30 s; the cost of a rollback and the bytes between sites; that `stranded` costs no full repair; a gap among thousands of tables; and a loss of power, which was not repeated.
