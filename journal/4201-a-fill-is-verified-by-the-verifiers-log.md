# A fill is verified by its verifier's own log

**The problem.** A site read each row five times: the builder, a second replica for digests, and three receivers. On the rig the verification took as long as the load ([4360](4360-where-the-time-of-a-batch-goes.md)). Under traffic one write also had all three receivers mend a leaf of 32 rows.

## The options

| | scans of a row | verdict |
| --- | --- | --- |
| Digests, as before | 5 | Kept for small pieces, collections, copies between replicas, and all doubt |
| An earlier prototype: no reading back, and the verifier names what it has logged beyond the *builder's* baseline | 1 | **It lost acknowledged writes.** The builder leaves out what is new in its log, and another replica's log differs |
| Receivers remember the load's digests, and compare the verifier's with those | 3 | Not built. It takes half a byte of heap a row, and a write still spoils a leaf |
| One receiver reads back, and the verifier reads nothing | 2 | Built, as "Try a fill whose verifier reads no rows", and removed. By the profile it saves 2.2 µs a row, and `VerifiedFillsTest` shows it losing a write that one replica silently lacks |
| **The verifier compares each piece as it is built, and one receiver reads it back** | 3 | Chosen |

## Why it is right

1. The builder's scan makes digests of all rows, and a count and a hash of those that go unlogged. Neither passes through the code that packs them.
2. The builder reads its finished files against that count and hash. Each receiver checks each block's checksum, reads the file back from the disk against what it received, and sees that the ingest shows. One also reads the span from its database, in a snapshot taken with the ingest, against the count and hash. Rows that a receiver merges by itself, it reads back itself.
3. Only then does the verifier hear of the piece, and compare the digests with its own rows. It remembers its own vector, the leaves that differed, and the keys that the builder left out.
4. So a receiver has what the verifier had then, but for what that remembers. Later it mends those, and the keys that the verifier has logged beyond *its own* vector.
5. A receiver refuses that unless its present run has stored those very pieces, and no other load has touched their spans. A verifier whose run or lineage has changed does not offer it. Digests follow.

Giving the shard the lineage of the comparison, and leaving the rest to the carry, would spare the log's reading. But a lineage must account for every unlogged row, and later pieces have later baselines.

**What it no longer detects.** Two of three receivers only see that one row of the span shows. A RocksDB that hides or alters rows of an intact file on just such a replica is left to the backstop. One that does so on all three is found ([4400](4400-a-fill-is-read-back-through-the-database.md)): in this design's first form no receiver read through its database, as a review pointed out. Damage to one replica between an ingest and the verification is left to the scrubber and to reads. A change that the verifier stores without logging it would be missed, as it would be by every carry.

## Tests

`VerifiedFillsTest` has a builder drop a row, alter a document or a key, or lose a file. It flips a bit, loses an ingest, restarts a receiver, and gives each source in turn a silently stale disk. It then reads every replica's own disk. With the reading back and the look after an ingest removed, seven of its cases failed. Two stories break a promise without the rules 3 and 5. The seeds now drop rows and flip bits by chance.

## The gain by itself

Measured as in [4200](4200-files-travel-beside-the-loop.md): from 29.9; 28.3; 26.9; 26.5 µs a row to 28.9; 26.6; 26.8; 25.2. That is far less than the 4.4 µs of two scans, and than the prototype's third, which had dropped four. The second build also has others' slicing of background work, which was not measured apart. Two earlier runs without that gave 28.6 and 24.4 against 22.9 and 21.7, and one gave 34.9 against 29.4.
