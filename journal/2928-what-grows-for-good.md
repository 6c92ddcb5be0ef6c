# What still grows for good (K65)

**Found by** reviews. None of the four was bounded, and none got an attempt in code: each bound that I could think of gives up a safeguard. `GrowthTest` shows all four, and is expected to fail.
The figures are computed, not measured, for 5,000 moves a week, 1,125 nodes in a site, and a reboot of each node a month.

| what | in a year | why it stays |
| --- | --- | --- |
| A group's vector | 144 logs, 2.3 kB in memory | A log that a vector does not name is at 0. So every replica that still names it would look ahead, and be compared in full. An old disk is found out by just those positions, and feeds, baselines and proofs keep vectors of any age. Forgetting needs a horizon that all of them agree on, in a new format |
| A shard's lineage | 3.7 storages, each with a vector | A replica with the shorter lineage takes it for a missed fill, copies the shard, and has the longer one again. A carry that finds it missing compares in full |
| A node's records of purged shards | 11,000 if tables have 16 shards, and 177,000 if all have 256 | Only the record keeps a late stream or a returning replica from bringing the rows back, erased ones too. Nothing limits how late that is |
| Refused keys | 80 MB of the catalog, if every move were refused once | The API promises them for good, and a try that is forgotten can delete a later table |

**The one that matters** is the third, as each record is in the heap, with up to two vectors. Near the end of the first year that is up to 5 kB a record: 30 MB in all with 16 shards, and 500 MB with 256, of a heap of 8 GiB. It grows with the square of the time.
What is left to try needs no change of format: keep only a purged shard's name in memory, and read its vectors from the disk.

The rows of `marked#STORAGE` were a fifth. The purge now erases them.
