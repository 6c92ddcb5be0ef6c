# The promises, checked from outside

## The problem

The new store had been tested by those who wrote it, and mostly in the simulator. This check was made by someone who wrote none of it, on real processes.

What is held to account is [the list of promises](../lab/PROMISES.md), and these that came with the store:

- A damaged replica is rebuilt unasked, and its folder is carried from before it is deleted.
- A follower that a log no longer reaches compares in full.
- With a node dead, a move is purged, and every disk gives the space back.
- Only the rule for failed writes depends on what clocks show, those of storage nodes included.
- An upgrade serves documents throughout, can be killed and run again, and keeps versions, tokens, retained tables, history and old backups.

The times of returns and recoveries were not checked here, beyond the limits that the checker notes. All ran on four cores, two or three clusters at once, on a machine whose load average was 100 to 400.

## The runs

The outside checker records what clients and operators send and get under up to three faults at once, retires a site, and holds the record to the promises. A run has six minutes of faults and a new seed. `small` is 2 sites of 3 nodes, `three` 3 sites of 3, `wide` 2 sites of 5, and `rings` has a ring each for two placements and the catalog.
No run was slower to recover than the documents allow.

| commit | shape | seed | requests | verdict |
| --- | --- | --- | --- | --- |
| 5ce7f521 | small, one minute, with a document deleted behind its back | 129534 | 6,989 | FAIL, as it must |
| 5ce7f521 | small | 546122 | 53,960 | ok |
| fb538f14 | rings | 491341 | 30,420 | ok |
| d6bfb846 | three | 739240 | 57,403 | ok |
| 0afe1b48 | wide | 565377 | 44,687 | ok |
| a5eda076 | small | 648639 | 39,955 | ok |
| ae6ab6ff | three | 991230 | 57,367 | ok |
| ba203fef | small | 529268 | 50,300 | ok |
| 29d2fbcf | rings | 464422 | 40,151 | ok |
| b868f8db | three | 26010 | 50,333 | ok |
| b868f8db | wide | 730828 | 39,306 | ok |
| 5a0ffab2 | small, 3 minutes | 724538 | 36,324 | ok |
| 5a0ffab2 | rings, 2.5 minutes | 722675 | 24,524 | ok |

On so few cores a run has only some 20 to 30 faults, and few of disks. So a copy of the checker had its faults come sooner, and got new ones.

| commit | what was added | seed | requests | verdict |
| --- | --- | --- | --- | --- |
| 92bdc609 | `rings`. Nodes' clocks from a day behind to two hours ahead. Three times, two or all three disks of a site's ring were emptied or put back, once the catalog's | 894477 | 33,334 | ok |
| 7d94e65d | `small`, with those clocks, and mostly faults of disks | 521653 | 57,072 | ok |
| 4f6084e8 | `small`. Twice, two or all three of a site's disks | 314933 | 24,143 | ok |
| ba203fef | 3 sites with one node in each ring, those clocks, and no faults of disks | 753809 | 66,399 | ok |
| 4f6084e8 | An upgrade from 8daf97dd, killed four times, amid pauses, kills and cuts, with operators at work from step 3 | 139722 | 73,100 | **FAIL**: a move was forgotten. See below |
| 29d2fbcf | The same after the fix, on three rings of one node a site. A first try was killed in step 3 and taken back, and moves were ordered on the old release. The second was killed twice | 289242 | 60,141 | ok |

## What was found

Random faults found one bug. Reading the code against its design found the others, and scripts then showed the first three.

| the fault | seen on | now |
| --- | --- | --- |
| One changed byte in the file `identity`, on two nodes, set both replicas aside. All 200 writes that only they had were 404 | fb538f14 | Such files are written again. The script passed on a91a517b |
| The same with a byte in an older file of rows: 234 writes and deletions were undone, as nothing read `aside/` | a91a517b | [Its rows are taken back](1722-the-remains-of-a-damaged-folder.md). `two-damaged-files` is in CI |
| A site's storage clocks were 400 days ahead for 12 s, and a valid token was gone from it for good | fb538f14 | It is only hidden meanwhile. By hand: `fast-clocks-erase-the-catalog` |
| In step 3 of an upgrade an old server took two moves, and a new one answered `404` for them, up to 80 s later | 4f6084e8 | It answers `503`, which `upgrade-killed-at-each-step` checks |
| After `--go-back` a paused new server could renew its lease on the abandoned catalog. Tokens were followed only until just before the old catalog was shut | by reading | Both are changed. Neither was played from outside |

## Suspicions that were wrong

| script | what it does |
| --- | --- |
| `trimmed-logs-in-a-cut` | Both sites of a cut outgrow their logs while a node is dead. Both compared in full, and no document was wrong |
| by hand `purge-leaves-no-bytes` | Documents of 1 MB move through 65,536 shards, 1 and 64, with one node dead and another put back. Each disk ended with 38 or 39 MB, for 37 large documents |
| by hand `whole-catalog-is-lost` | The only site's three catalog nodes start without their disks. Calls got 503 and never 404, and all came back with the disks |
| by hand `a-damaged-file-beside-an-empty-disk` | We expected the emptied node to vote before the damaged one had taken its rows back. It waited |
| not kept | A byte was changed in every write-ahead log and MANIFEST of two nodes, at different places. No write was lost |
| not kept | Eighteen listings, scans and look-ups in each of two sites were compared before and after an upgrade. Only the id of a repair was gone, and sizes differed |

Not tried from outside: TLS under faults, thousands of tables, outages of hours, and an upgrade on real hosts.

## The successors of old tests

A script listed each test file, method and story of 8daf97dd that is gone, and looked for it in the tables of [1561](1561-the-fault-scenarios-on-the-own-store.md), 1600, 1620, 1660, 1681 and 1700.
The differences were read for all scenarios, the runner of scenarios and cases, `SecureClusterIT`, `ClusterVerbsIT`, `OperationCases`, the cases of power and stalled disks, `DocumentWritesTest`, and five cases about retirements. The other successors, the simulator's among them, were checked only against their tables.

No limit, rate or seed that we read had been loosened. These were weaker:

| what | now |
| --- | --- |
| `planted` made up for a lost change log by a full comparison. Its successor forbids one, so nothing in CI reached that path on real processes | `trimmed-logs-in-a-cut` |
| The scenario of stranded writes no longer checked that anything was lost, and that of bad disks might never hit a file of rows | Both are asserted (d6bfb846) |
| Nothing planted a row with a bad checksum | `upgrade-from-stock-rings` does |
| The end of a scenario trusts a replica's word that a shard is purged, where it used to read rows | Unchanged. `purge-leaves-no-bytes` measures the disks |
| `pull-outlasts-a-retirement` judged by the sizes of files, which a flush can change | It counts documents (b082e9f2) |

Two are narrower by design. A node's port for health is plain. And a purge no longer waits for the dead holder of a write's last copy, so that write is missing until the holder returns.
The tests of data that releases before 8daf97dd wrote went with their code (51822f87).
