# A chunk of data was believed in any file

**How it showed.** A reader of an earlier fix found it, and [0871](0871-another-files-data-with-its-old-time.md) left it open. On a real node whose newer SSTable was overwritten with an older one's data, a read gave the old value, with no error.

**Cause.** A chunk's checksum lies beside it, and says nothing of its file or its offset.

| option | why not |
| --- | --- |
| look at the file's change time after each read | It misses a write that the disk puts in the wrong place. A `chown` of the folder would have terabytes read |
| mix the file's name into each checksum | Streams send the chunks as they are, so releases could not be mixed. Old files would stay open to it |
| a checksum for each page of 4 KiB, as the indexes have | A gigabyte of memory for each terabyte |
| **a copy of each chunk's checksum** | |

**Fix.** `ChunkChecksums` keeps that copy, in the SSTable's file in `checksums/`. Cassandra compares a chunk with the checksum beside it, and each read of the file now compares that with the copy.
The check lies at the file's channel, so it covers compactions and streams too. The copy is taken in one pass over the data, which must match the file's digest. So it cannot be taken from another file's data, and a flush, a compaction or a load now also finds data that changed before it was first read.
An SSTable that has lost its checksums must match its digest before it is rewritten. All checks are in place before the node listens, where they used to follow a moment after.

A start compares the last chunk's checksum, whatever the file's size and times. That replaces the look at the change time of small files.

**Tests.** `ChunkChecksumsTest`: another file's data, a chunk at another offset, a stream, and the taking of the copy. `DamageCases.anOlderFilesDataUnderARunningNodeIsNotBelieved`, on real nodes. All five failed before.
`DiskCheckTest.soIsLargeDataThatKeptAnOlderTime` was expected to fail, and is now a plain test.

**Cost.** None of it was measured.

- 4 bytes a chunk, on disk and outside the heap: half of what Cassandra keeps there for the chunks' offsets. Each read searches those offsets.
- Each new SSTable is read once more, just after it was written.
- The first start after an upgrade reads all data once, before the node listens. Coming from 555dafc its catch-up reads it all anyway.
- `checksums/` has a second format. A release that knows only the first would rewrite each SSTable at its start.
