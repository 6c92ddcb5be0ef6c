# 2261. A gate for compaction, and three small faults

## A hold and a running compaction

A hold must stop compaction within a second. An abort does, but under holds of 8 s in every 24 a long compaction never ends. [2000](2000-moves-are-paced-by-the-site.md) let it crawl on, since the limiter that would stop it also stops flushes.

| option | verdict |
| --- | --- |
| Compactions that are small enough to lose | Not built. Level 0's files overlap, so its compaction cannot be cut up, and more files make every ingest slower |
| Blocking the compaction's own thread in a listener | Taken. RocksDB calls it, with no lock held, as each output file is begun and for each MiB that is written |

A file's first 3 MiB or so pass without a call. So the look that sees a hold raises the pace for up to 300 ms, until all compactions stand at the gate. One that does not get there, as it writes too little, is aborted. So are all, if another disk is far behind or room is short.
The tests now demand that not one more byte is read after that one look, where the crawl had let 9.7 MB pass. A flush, an ingest and a close all end while a compaction stands. The listener's cost, one call into Java for each MiB, was not measured, and no run was made under repeated holds.

## A hold that ran twice

Its end was stored by one server's clock. It is now stored and judged by the median of two of the catalog's replicas and the caller, as versions are. The record's format is the same.

## A request that crosses a stopping server's close

This stays. HTTP/1.1 has no way to close an idle connection that cannot cross a request. An unasked `408` before the close would be a true answer, but many clients now repeat such a request unseen, and would then show an error. That was reasoned, and not tried.

## A copied proof, and a file with another's content

An old disk that came back with a copy of its proof voted at once. The proof now holds its own file's change time, which no copy keeps. That needs a file system in memory: on a disk, a write-back moves that time, which costs a join. The first tests had overlooked this.

The scrubber checked a file only against itself. It now also reads one of its blocks through the database. Reading the first and last key found nothing in ingested files, probably as an ingest leaves those blocks in the cache.
