# What proves a disk whole

**The problem.** After a kill, a replica may vote at once only if its disk still has every write that it ever showed. And a disk without that proof is taken for an *old* one:
its vector is believed, and only what lies beyond is fetched. So a disk with a *gap* is worse than an unproven one. Prototypes had shown that RocksDB opens without complaint after its
live log is deleted or cut, and after its MANIFEST has lost its tail, with every check turned on.

**The options.** None was timed: they differ in what they find.

| option | what it misses |
| --- | --- |
| RocksDB's sequence number in `/dev/shm`, as first designed | A MANIFEST record has the last sequence number too, so after any ingest or compaction the number is reached without the log. A lost ingest hides behind any later write. A copy with another history passes if it is longer |
| A counter in every batch | A hole in the middle of the log, a lost ingest, and another history |
| A marker row in every ingest | Nothing. But each marker overlaps the last, so it lands in level 0, and every fourth ingest would start a compaction |
| The MANIFEST's size | A flipped length in its last block, which RocksDB takes for a cut tail |
| **A sum of random numbers, and the MANIFEST's whole records** | Chosen |

Every batch adds a random number to one key by a merge record, and puts the expected sum under another, with the MANIFEST's length after the last ingest.

- If the two sums differ, or the MANIFEST's whole records end earlier, there is a gap, and the folder is damaged. That needs no proof, so it holds after a reboot too.
- The proof has the sum, the sum after the write under way, and the MANIFEST's length. Anything else is an old disk.
- An opening writes a new MANIFEST, which would hide the loss from the next one. So what was found is kept in the file `opening` until it has been judged.
- Flushes are atomic across the columns. Otherwise a lost log could leave a vector that is ahead of its rows.

**A wrong first draft.** It only withheld the proof when an ingest was lost. But the write that says "this shard is filled" comes later, through the log, and survives: the replica would have joined, and served the shard without its rows.

**What is still not found.** A log that loses its tail while a *later* ingest survives. That disk has no proof, and is an old one with some extra rows of a fill.

**Between the sync and the count.** RocksDB shows a write some microseconds before the writing thread can count it, and an ingest for longer. A reader that sees the sequence number move
waits for the count, off the loop. Letting readers count would have given the proof two writers, and had the loop read the MANIFEST.

**Traps met on the way**, in rocksdbjni 11.8.1:

| trap | how known | what is done |
| --- | --- | --- |
| `getPropertiesOfTablesInRange` returns a `long[]` for a `Map` | a test threw | A size before compression comes from reading the first megabyte |
| The Java listener throws on the error of an atomic flush, whose reason it has no name for | a test printed it | The count of background errors is polled, and an empty write fetches the error |
| `multiGetAsList` gives null for any error, and `keyMayExist` may give an empty value when an index is not cached | recalled, not reproduced | The first is not used. An empty value is read again from a pool |
| `deleteFilesInRanges` ignores snapshots and later writes, and can drop the file that holds the deletion itself | its contract; argued | It waits for older snapshots, and runs between two writes, on a range that is empty, after the deletion is written again |

`DamagedFilesTest` harms real files in each of these ways, and opens each result twice.
