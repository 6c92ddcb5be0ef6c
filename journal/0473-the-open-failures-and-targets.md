# The open failures, and the targets of moves and repair

[0293](0293-the-last-check.md) left scenarios and a seed that failed, and [0295](0295-change-logs-on-real-machines.md) targets that were missed. No scenario was changed.

## The long scenarios

Each ran once on a commit, on a virtual machine of 8 cores. No record had a violation, and no request failed. "First" is [the push](0470-pushing-changed-keys.md) before hints were batched and before its answers were bounded. None ran on the last two changes to it.

| scenario | on | |
| --- | --- | --- |
| `cut` | first | passed: purged 65.5 s after healing, of 120 |
| `new-credentials` | first | passed: 0 of 103,687 requests failed |
| `backlog` | first | passed: read back in 34 s of 60, agreed in 71 |
| `backlog` | 765c823 | passed: 7 s, and 37 |
| `rush` | first | **failed**, at 21 times. [0471](0471-fewer-and-cheaper-hints.md) has the cure, and the two runs that passed |
| `stranded-no-hints` | 32c039f | passed |
| `stranded` | 765c823 | its three cases met their limits. We ended the machine before the check of the main record |
| `lag`, `long-lag` | 765c823 | passed: every move had ended 18.0 and 19.7 s after the lag |

**We did nothing for `new-credentials`.** Its machine was as saturated as before, but its median read before the fault took 0.12 s, where it had taken 10. Requests had become cheaper meanwhile, and machines differ. Who closed the connections then is still unknown.

## Seed 129533

One mover owned the periodic repair of all four placements, which had no change logs, and those shared one lane, with pages of one row. Its second round ended 160 s after its first, and the agreement needed a third.
We replayed the seed on 63aeb75, and gave that repair 16 lanes from the moment when the faults end. The four rounds then ended within 36 s, and every promise held. The `Pacer` that has replaced that code has 8 lanes.

## The demo on 2 cores

One machine, one run each, one after another.

| commit | whole | until the move begins | in `created`, or copying |
| --- | --- | --- | --- |
| a6d72fd | 161 s | 110 s | 15 s |
| e7a84db | 215 s | 111 s | 74 s |
| with the push | 151 s | 105 s | 25 s |

Starting 24 processes takes half of it, and did not change. The demo moves a table that it has just imported. In e7a84db the load took 26 s, and for 48 more the move said, among other things, that it waited "to carry this site's recent writes".
That code read the import at a quorum of every site, beside a repair that did the same, on two cores that were full. We take the 543 s of 0293 for the same on a slower machine, but did not see it.

## Moves and rollbacks

Two sites 80 ms apart, each with three `hot` nodes of 4 cores and three `cold` ones of only 2, all just restarted. The budget was lifted, and the table took 2,000 requests a second. One run each, on 0f78376, with no failed request or violation.

| table | move | on two storages | bytes between sites | rewritten | rollback | over the move |
| --- | --- | --- | --- | --- | --- | --- |
| 1.0 GB | 17.2 s | 3.8 s | 16 MB, 1.6% | 1% | 8.3 s | **0.48** |
| 9.1 GB | 87.2 s | 2.9 s | 161 MB, 1.8% | 0.55% | 38.6 s | **0.44** |
| seven of 1 MB, idle | 0.6 to 0.8 s | 0.3 s at most | 0.1 MB, and once 0.6 | | | |

The bytes are all that any node sent to the other site, the clients' 0.47 MB/s included, over one copy of the table. For the small tables they are mostly the catalog's and gossip's.

**The rollback misses its fifth by more than it did.** The move has become faster, and the rollback has not. For its first 20 s it pushed the rewritten keys, then swept for 8, and then went through two more rounds.
Each of those look-ups is on `cold`, where we suppose that it inflates a large chunk even if the row is in the memtable. The repair pushes the same keys at the same time, and the nodes had half the rig's cores.
A move scans a row in a few microseconds, so a look-up of 1% must cost under twenty times that, all rounds together. Fewer look-ups would be the next try: see [0470](0470-pushing-changed-keys.md#left-open).

## Idle data

`lab bench repair` on two sites of one node, on a busy shared machine: a round of 100,000 keys took 7.4 s of storage CPU among 1,500 MB, which is 1.08 times that among 150 MB, and the same 1.74 MB between sites.
It then failed at its 70,000 tables, as a node was "still compacting" when the benchmark asked for quiet. The repair's share of the CPU under traffic was not measured again.
