# What the fixes from 3200 on cost, and what is left to follow

7a7b6a39 and ab8650b2 ran in turn, three times each, on a machine of their own. The second lacks 3414 and 3415. No fix was measured by itself, and neither run has a feed or a token with a rate. No request failed, and no promise was broken.

| `lab bench move --megabytes 500 --rate 2000` | before | after |
| --- | --- | --- |
| MB/s | 24.5, 31.2, 33.6 | 31.6, 28.2, 33.0 |
| CPU for a row, µs | 370, 340, 314 | 337, 307, 341 |
| writes' p99, ms | 15.4, 13.7, 15.6 | 13.1, 25.1, 15.1 |
| reads' p99, ms | 6.8, 6.4, 6.6 | 7.6, 6.7, 8.1 |
| **writes' p99 in the quiet time before the move, ms** | 6.8, 6.3, 6.6 | **12.6, 28.0, 17.5** |

| `lab bench requests --rate 6000 --megabytes 50 --turns 2` | before | after |
| --- | --- | --- |
| CPU for a request, µs | 1,201, 1,196, 1,103 | 1,063, 1,171, 1,138 |
| reads' p99 in the second turn, ms | 5.4, 4.0, 4.0 | 4.3, 4.3, 4.3 |
| writes' p99 in the second turn, ms | 9.5, 7.2, 7.1 | 7.2, 8.5, 7.6 |

The quiet time's p99 is worse in every run, and its cause has not been looked for. The host was busy in the first move "before", the second run of requests "before", and the first two "after".

## Leads of outside tests and reviews

None has a test.

- **Caused by [3370](3370-dropped-files-gave-a-snapshot-purged-rows.md):** `SpaceReclaimer` never tries again to drop files that a snapshot has kept, and compaction is halted on a full disk. So a purge may free nothing until a restart. A plain retry flushes each time, which is the stall of 3360.
- A busy feed's look for lost logs (3414) covers one segment, and is spaced by feed. So another segment can be told late.
- An urgent database keeps its turn for compaction without limit (3360), and may starve a second.
- `purged` can show once one replica has purged, though both voters have failed (3361).
- `deploy rotate` still skips a step if it is killed again in its second run (3410). `feed read` may exit with 3 if its first ack went unanswered (3404).
- A random chain of moves, with no fault, once stalled an erasure on one doubted document of a mirror that was abandoned at `mirroring`.
- The rollback of a cancel that crossed a promotion inherits `retain` 0.
- `LeftLogs.record` reads and then writes one row, so racing moves can drop a part of its vector.
- `atReader`, `LostShards.copyFrom` and `ReopenedShards.level` can keep choosing a node that is cut from its neighbours.
- `batch expire` just after a rollback twice exited with 1.
- A document's `DELETE` with the body `{}` gets 200.
- `Tables.doneIfGone` can report a retention that was never granted.
- An oversize document that is imported in step 3 of an upgrade cannot be restored after going back.
- The simulator drops about 45 futures, some with checks in them. `PurgedWrites.cannotTell` excuses a put-back disk even while vouchers survive, and `isKept` matches doubted files without their keys.
