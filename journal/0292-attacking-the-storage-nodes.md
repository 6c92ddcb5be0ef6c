# Attacking the storage nodes again

**Problem.** The faults of 0210, 0211 and 0230 had just been fixed, and moves had come to trust the change logs. Someone who wrote none of it attacked real nodes, on a busy machine, with
signals and with anything that can be done to a dead node's folder. Unless said otherwise: two sites of three nodes, no hints, movers paused. C is dead while 200 or 400 documents are written, A is killed and damaged, both start, and all is read with B paused.

## What was found

| | reproduction | result | fix |
| --- | --- | --- | --- |
| 1 | B's `data/system`, or all its `data/`, in place of A's | A took B's token and host id, and the site refused everything. The `owner-` file was still A's | on a damaged disk `system` is deleted and not replayed |
| 2 | A's commit log zeroed past its header, within 2 s of `kill -9` | judged intact: 400 of 400 reads were 404, and 263 with B awake. Cut to nothing, it ended that start | `CommitLogProgress` |
| 3 | `checksums/` deleted, and the Bloom filters zeroed | caught up, since a pull reads no filter. Then 94 of 400 were 404 | on a damaged disk such SSTables are compacted alone |
| 4 | `system_schema/columns-*` deleted; or 20 bytes added to `mileage` | the start failed, on a file that nothing would have removed | the schema is set aside; the file is cut to size |
| 5 | one node a site: pause a server, move a table, empty the site's catalog node, and wake the server after 21 s | it served the purged storage: 100 of 100 reads were 404, and 100 acknowledged writes could not be read elsewhere | a server forgets its cache after any lapse, not only after a minute |
| 6 | a site's three nodes emptied at once, 2 times in 9 | they waited without end for "the same schema". In the run whose logs were kept, two requests for it got no answer, and Cassandra's `MigrationCoordinator` is not told of timeouts, so it never asks again | the catch-up pulls the schema itself |

2 and 5 were listed in `docs/storage.md` as limits, but both are a few shell commands away. By reading only: a `Data.db` replaced by another of one chunk would pass every read's checksum, so data that is newer than its checksums is now read at the start.

## Options

| for | option | verdict |
| --- | --- | --- |
| 1 | compare the host id, and refuse to start | misses a foreign `peers` table, and a commit log that replays the other's token |
| 1 | **start from no `system`, as an empty disk does** | one rule. The node must hear the ring's tokens again, which it waited for anyway in its own site |
| 2 | shrink the 2 s of slack | a starved machine would then condemn good disks, at a full repair each |
| 2 | **note each segment's synced offset in `run.dir`** | no clock in it. It needs two of Cassandra's private fields |
| 3 | set unchecked SSTables aside | deleting `checksums/` on every node would then empty every table |
| 3 | scrub them | where index and data disagree on a key, the scrubber tries the index's |
| 3 | **compact each alone** | a full scan reads only the data, which has checksums of its own |
| 5 | flush only if the server's own heartbeat has vanished | misses an old disk that was copied during the pause |
| 5 | **flush after any lapse** | deletes a limit. It costs each table a load after 10 s without the catalog, which was not measured under overload |

The story for `flush-at-gap` had its server lapse, which now hides the gap. It was replaced by one in which two other tables fill the log within a lease.

## What was tried

| time | attack | result |
| --- | --- | --- |
| 02:54 | 350 documents of 1 MB in one shard, the first 120 deleted, six scans of 1,000 at once (first found with 1,200) | all right, no node ended |
| 02:55 | zeroed filters; a flipped bit in each `Data.db` | the first was right. The second node started again in place and waited for B, as it should; the harness was stopped before its verdict |
| 02:56 to 03:04 | commit logs, a neighbour's folders, deleted checksums and schema, grown files | **1 to 4**. Deleting all of the rows' files at once, or `system_schema/keyspaces-*`, was survived |
| 03:06 to 03:10 | after the fixes, 16 kinds: those, every file halved, emptied, grown or flipped, no folder at all, no `TOC.txt`, bad statistics or indexes without checksums | each 400 of 400, and no other node ended |
| 03:11 | 200 s of traffic, 17 moves and 6 rollbacks under 20 faults: signals, empty and old disks, old, halved and flipped change logs | 0 wrong of 255,881 rows read; the sites agreed in 5 s |
| 03:15 | one node a site | **5** |
| 03:17 | 700 MB that begin with 100 deletions, toward 600 MiB; a cancel with 60 MiB free | stayed `queued`; 144 MiB came back |
| 03:19 | no byte free in a load, under writes and at a start; a catch-up onto too small a disk | the move and the catch-up waited; the full node ended and came back. Its site was read too soon after to answer; the other was right |
| 03:21 | the older cases of `DamageCases`, with a neighbour's whole disk and a swap during a pull | passed |
| 03:26 | five pairs of damaged nodes while the third had missed the writes; then all six without `system/local`, and without `checksums/` | refused while behind, then 400 of 400 |
| 03:31 | 5 again, emptying all three nodes of a site | **not all had caught up after 90 s**, and the logs were thrown away unread |
| 03:34 | six nodes in one site: 190 s, 97 moves, 50 rollbacks, 11 faults, among them change logs cut under a running node | 0 wrong of 172,505 |
| 03:38 | a site's three nodes emptied, 7 more times | caught up in 11 to 17 s each; the woken server was right |
| 03:43 | and once more | stuck again: **6** |
| 03:46 | an emptied node, with Cassandra told never to pull that schema | stuck before the fix, and caught up after it. |
| 03:48 | a site's three nodes emptied, 4 times after that fix | caught up in 9 to 11 s |

So the attack ended with a finding, and has not had its quiet hour.

Not tried: `--catalog-ring`, damaged hints, and faults aimed at one step of a move: those above fell at random.
