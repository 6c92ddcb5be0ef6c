# The disk work after a batch

**The problem.** On the rig it took 92 to 135 s, where 120 are allowed, while clients felt nothing of it ([4361](4361-where-the-time-goes-after-the-first-changes.md)). A trace of one node's compactions and deletions showed three causes. All figures are of one site on six cores of a shared machine, with 550 MB that go out and back.

| cause | how it showed | now |
| --- | --- | --- |
| **A file was dropped unread only if it lay inside one shard.** A purge deletes each shard by itself, and most are smaller than a compacted file | Every batch compacted the whole old copy: 212 MB read for 39 written, in each group | A file also goes if it begins in one deleted range and ends in another, with no row between them (`DeletedStretches`). The stretch is found empty before a flush, and again in the writer's turn |
| **A few of clients' rows had the new copy compacted.** In a database under 256 MB, level 0 goes straight into the last level. The reclaimer counted only the files that overlap the purged range | 212 MB read for 183 written. That also mixed the new copy's files, so the next purge could drop none | It counts that whole level. What is then not worth it waits for ordinary compaction, or for its ten minutes |
| **Slow deletes counted their steps, and not the time.** Each step of 256 KiB has three short waits, and on a busy host each lasts milliseconds | Calculated, not traced there: 2.5 GB at 10 ms a step take 100 s | `DeletePace` goes by the clock. Steps stay small while the backlog will be gone within 20 s, and else grow |

The least pace was 96 MB/s for each node, so twelve nodes on one disk freed over 1 GB a second. It is now 16 MB/s, or what the 20 s need.

A fourth cause only showed under frequent holds. Reclaiming waits until no fill has run for 4 s, and each hold began those anew.

**Not taken.**

| option | why not |
| --- | --- |
| Not to count files that wait to be freed as disk work | It is disk work |
| A file for each table, by RocksDB's partitioner | A group has thousands of tables, and each compaction would make as many files |
| Storages in the order of their age | The wrong guess was that new copies land among old ones. They were in that order already |

**What still binds.** The first purge of rows that were written through the API still compacts the files at its edges, and up to 160 MB of their neighbours. Files in level 0 are never dropped unread, and a copy lands there if a small database has a file that spans it.
