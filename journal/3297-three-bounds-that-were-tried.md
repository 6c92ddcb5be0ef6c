# Three bounds that were tried (K65, K22; open)

[2928](2928-what-grows-for-good.md) had only argued. Each try here was the simplest bound, of one line. The first two met the 48 stories about erasures, doubted rows and comparisons, with one seed. None was kept.

| bound | what came of it |
| --- | --- |
| A replica forgets its purged shards when it starts | Three stories changed. An erasure never ended, as a forgotten shard looks like one that is not purged yet. A write's last copy was not saved in `doubted/` |
| A fill passes on only its source's part of the lineage | Three stories changed. In two, deleted documents were saved in `doubted/`. Only the lineage shows that an old copy's rows have been in the table, and a disk may return after any number of moves. So any fixed length has this fault |
| A replica forgets the logs of which it holds no entry when it starts | No seed ended within a minute, on busy cores, which shows nothing. The argument of 2928 stands |

**Refused keys** were not tried. The API promises that keys are remembered for good, and a client can send any number of them.

**Left to try.** Keeping a purged shard's voucher on the disk alone would make the heap grow with the time, and not its square. That is still no bound.

**K22** has no fix left. The two runs of [2929](2929-keys-in-a-cut.md) leave only one other way: to give 503 for every keyed move in a cut, or for every refusal of one. The contract demands that 409, and the API takes moves in a cut.
