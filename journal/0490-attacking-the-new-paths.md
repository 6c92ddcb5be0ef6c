# Attacking the new paths

**Problem.** Direct reads, batched writes between sites, files for each storage, recalled digests, pushes, holds and retirements had all come within two hours, and the simulator runs few of them.
Somebody who wrote none of it read that code and attacked local clusters, from 07:05 to 08:05. Clusters were under traffic for about 40 of those minutes. The machine was busy, so the timings are weak evidence.

**The hour was not clean.** One fault ended nodes, and one let an empty node vote. The second was found at 07:50, and only 11 minutes of attack followed its fix.

## The record

Clients in every site sent gets, puts, deletes, batches and scans to ten tables, with documents of 2 bytes to 1 MiB. An operator moved and cancelled at random. Each answer was checked against what had been sent:
no version below one that its site had acknowledged or shown, no unknown body, no key twice in a scan, and nothing missing anywhere that was acknowledged before "sites agree up to" or before a repair that was `done`.
Most faults waited until some move was in a state drawn beforehand. As a control, one document was deleted behind the checker's back, and it was reported lost in both sites. The checker was a script, and is not in the repository.

| from | cluster | faults | promoted | writes | reads, with scanned keys | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 07:18 | 2 sites of 3, `--catalog-ring` | old and empty disks on both rings; hints flipped, halved, zeroed or without checksums, on both; a site's ring killed; rotten data; cuts, one way too; a lag; an empty disk and SIGTERM in a hold; floods | 498 | 201,092 | 2.3 M | 0. **Finding 1** |
| 07:33 | 3 sites of 3 | every site held for 10 minutes, and in it: a million more writes, floods of writes and of large reads, cancels, a table deleted and made again, kills, empty, old and rotten disks, a cut, damaged hints | 86 | 265,822 | 3.3 M | 0 |
| 07:47 | the same | a live site, cut off one way, is retired while a node is emptied and a mover killed; it comes back; more empty disks | 146 | 89,482 | 1.2 M | 0, with no last audit. **Finding 2** |
| 07:54 | 2 sites of 5, both fixes | a move to 65,536 shards; two bad disks at once; placements added while an empty node starts; kills and pauses | 268 | 107,428 | 1.1 M | 0 |
| 08:00 | 3 sites of 3, both fixes | the retirement again, which met the same race; then floods of 86 and 132 MB/s in a cut | 135 | 85,964 | 1.0 M | 0 |

The floods are not in these counts. Of the million writes in the hold, a quarter were compared afterwards, and were equal in all three sites. The sites agreed about 3 minutes after the hold ended.
Some 40 odd bodies for holds, limits and retirements were refused or harmless. Four kinds of token reached only what their role and prefix allow of those calls, `/v1/sites` and `/v1/traffic`.

## Finding 1: large writes in a cut ended nodes

Two of a site's three nodes, with 384 MiB of heap, ended with `OutOfMemoryError`: one in 50 MB/s of 60 KB writes as a cut began, and one soon after it healed. There were two causes.

- **Direct memory.** The JVM allows as much as the heap. A heap dump showed 96 MiB of buffers for hints, and 96 more since the commit log is written past the page cache. Each of 256 writing threads may keep 1 MiB too. A node now gets its heap and 768 MiB.
- **The heap.** A coordinator keeps each write for 4 s, in case a replica needs a hint. With the first fix alone, 256 MiB and G1, a cut one way still ended a node within 12 s.

| option for the heap | |
| --- | --- |
| slow or refuse writes | a site that is cut off must serve on |
| drop the requests' callbacks | pushes and local quorums wait on them |
| **keep only the latest writes for hints, up to a sixteenth of the heap** | nothing rests on hints. A replica that misses a flood may stay behind until a read or the periodic repair finds it. Writes under 4 KiB take no new path |

Wrong guesses: the networking pool's "used" size grew to 1.6 GB, and looked like the leak, but the dump had no such buffers. And the first `WriteFloodIT`, with a cut both ways and the serial collector, passed without any fix.
It now fails without the bound. **No test fails without the larger direct memory** (until [0868](0868-no-test-needed-the-larger-direct-memory.md)). `WriteFloodIT` may pass by itself on a machine too slow to flood.

## Finding 2: an empty node caught up from nobody

A node started on an empty disk just as a site was retired. It was pushed the empty keyspace that marks the retirement before it had any other. So it had a schema, by which it shared nothing with any peer, and only a peer that it pulls from
checks its schema. It said "Caught up" after 0.1 s, and answered reads without its rows. Beside a replica that had missed a write, that is a lost write.

**The record did not show it**, since the other two replicas were whole. It was noticed because the node was ready in 6 s, where others took 19 to 31.

A node that holds nothing by its own schema now takes every peer for a source, as one without a schema did. Doing that whenever a list of sources is empty would be simpler, but a site that has retired the only other would then wait for it.
`DamageCases.anEmptiedNodeDoesNotTakeOneNewKeyspaceForTheWholeSchema` fails without the fix.

## Read, and nothing found

Direct reads, the digest cache's races, the splitting compaction and the index of files, the shared sync, pushes and their cursors.

## Not tried

Rings whose members change, since no command does that. Builders, `--secure`, `--cql-only`, skewed clocks, full disks, and loss of power. Separate rings for `hot` and `cold`. Tables of more than about 20 MB in a move, so few loads had several files.
Hundreds of servers on one node's bulk port.

## Left

- `Compactor.tables` throws, and logs a warning, if a table is being created just then. The next round works.
- A damaged node that has forgotten the ring logs an error for each write until it hears the tokens. It acknowledges none.
- A cancel may wait out a hold, and then says only that some sites have yet "to finish the copy".
- A table that was deleted and made again in a hold was not ready after 8 s, where a new name was after 6. It was a minute later, still in the hold.
