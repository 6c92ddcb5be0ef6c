# The promises, checked on archives, backfills and feeds

**The problem.** Since adcda592 fills are read back and ingested in new ways, purges drop files across shards, views load in bulk, streams gather, and feeds leave out writes. Archives and backfills are new. So an outside test, which shares no code with the product, recorded what clients sent and got on real processes under faults. **It found no lost write, no stale read and no key that a feed had missed,** but two other bugs.

## What it holds the record to

It is the storm of [4380](4380-the-promises-checked-on-the-faster-moves.md), which knows every key's state exactly, and so checks B1 to B4, B6, B12, B13, D4 to D9 and K28. It now also checks these:

- A backfill from any site replaces no put, patch, deletion or conditional write, and all sites end alike (K35).
- Each site's feed gives every key's last write, and none of its segments is caught up too early (C10, C23).
- A get with `atLeast` returns no less.
- An archive answers rightly or not at all, while its bucket is away or its objects are missing or damaged (K38, K39).

A document that was deleted behind its back failed it, and so did a change that was hidden from it.

| commit | what it adds | requests | moves, cancels, rollbacks | faults |
| --- | --- | --- | --- | --- |
| 03721ba14 | Archives as source and target, and emptied disks | 11,398 | 26, 8, 2 | 9 |
| 03721ba14 | A rolling restart from adcda592, by kills. The load ended before the level rose | 19,139 | 33, 4, 8 | 11 |
| 1dbf3b355 † | Old disks beside records that have left the memory. **It failed: see below** | 25,562 | 69, 14, 15 | 15 |
| 4d3cae289 | Three sites with TLS, and a bucket's outages. Few moves ended before the faults did | 11,602 | 8, 1, 0 | 17 |
| 4d3cae289 | The rolling restart, with load through the rise to level 6, and then a restore of a point of adcda592 | 27,226 | 57, 14, 8 | 14 |
| 4d3cae289 | Twelve tables of 3 MB and three larger ones, purged beside each other | 21,490 | 75, 26, 10 | 10 |
| 4b8b91321 † | Old disks again | 18,264 | 53, 12, 6 | 26 |
| c6bb75d9a | Four sites of one node, whose servers die, pause and lapse | 46,344 | 111, 18, 23 | 33 |
| 2aaceddfd | Without the eras: archives, a site's reboot and a kill amid a clone | 17,904 | 48, 15, 10 | 12 |
| c540587d1 | One minute of archives with harmed objects, after the last fixes | 13,915 | 19, 8, 5 | 8 |

In all that is 212,844 requests, 499 moves and 155 faults. Moves are counted as they were ordered.

† With logs that last 20 s, and recalled records that stay for a few seconds, so that a week passes within the run. These two and the sixth had no feeds.

## Other checks

| check | commit | result |
| --- | --- | --- |
| The outside check of 4380, for two minutes and a retirement | c6bb75d9a | No violation in 38,880 requests, 206 promotions and 21 faults |
| Racing conditional puts and patches, through five and four losses of two catalog disks | 563d9d62b, 2aaceddfd | One winner for each version, and none lost, in 42,844 requests. It passes with and without eras, so it never reached the case that they were for |
| A site's objects missing for 40 s, beside writes, a scan, a point and a move out | 03721ba14 | Only 503. The move and the point waited, named the object, and ended whole |
| A revert of an archived table beside backfills, a rollback into an archive, an erasure (K40), and the manual's way back from a lost object | f8cd72b6c | As promised. The site served again after 10 s |
| A rate of 20 under 100 requests a second for 5 s, with each node paused in turn (A16) | 03721ba14 | 118 to 126 were served, and a client below the rate got no 429 |
| A migration by the manual alone, beside writers in two sites, moves, kills and a cut | 563d9d62b | All 39,073 documents equal. An import whose only server dies stops, and says to run it again |
| Folders and a backup of adcda592, by `format-3-opens-whole` | c6bb75d9a | Whole |

Four more runs ended by the test's own mistakes, and were played again once it was mended. Two asked a TLS server in plain HTTP. One took a deleted key's 404 for a false one, and missed a group's folder. One expected an import to outlast its only server.

## What it found

**A fill garbled a row.** One move stood for two minutes, saying that a row was stored by a later release. A builder that ended a file amid its scan read the file back into the scan's own buffers. With rows of equal size, the piece was refused by its sum instead. No wrong row was seen to land. The simulator has no such buffers. 563d9d62b fixes it, and no later storm logged either message. A replay that had shown the second passed twice, but may not have reached the same path.

**A recall's refusal escaped a task,** and was logged as a broken invariant. 52be9de46 closes two such paths. The second storm with old disks ran before that and did not meet it, so nothing outside confirms the fix.

## Not checked

An S3 store, lags over 30 s, full disks, tables of over 50 MB, and going back to adcda592. No fault was aimed at an ingest or at a file's drop, and nothing shows how many files were dropped across shards. The cores were full throughout, but what the idle class got was not measured. Views loaded in bulk fewer than 30 times, and of at most 23 tables. How often a feed repeats a write was not judged, since the consumers dropped acks on purpose.
