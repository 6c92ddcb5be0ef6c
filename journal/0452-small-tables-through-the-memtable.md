# A small table goes through the memtables

**Problem.** A file costs each replica about ten syncs, three handles and work that grows with the node's other files. A table of 400 KB on 6 nodes would make up to six, and a week's batch has 5,000 such tables.

| option | |
| --- | --- |
| small loads wait for each other, and share a file (`LoadCoalescer`, removed in ce9a527) | Each load waited up to 2 s for company, and its rows were held in memory meanwhile. It still left a file for each group and set of replicas. Not measured again |
| through CQL | The rows would cross to every other site, which loads them itself. Not built |
| into the memtable without the commit log | A replica would show rows that it has not synced. Refused |
| a file for each load all the same (`SMALL_BYTES` of 0) | See below |
| **each node gets its shards in one call, and syncs its commit log once** | Kept, for chunks whose files would be under 512 KiB. That limit is from an estimate, and was not tuned |

**Measured** on one site of 6 `hot` and 3 `cold` machines of 2 cores, with the catalog on `hot`, and servers, movers and load on one machine of 4. Among 70,200 tables that all had rows, 5,000 of 400 KB moved, 2 GB in all. One run each, and **not under like conditions**: all that differs favours the files.

| | through the memtables (4b3f213) | a file for each load |
| --- | --- | --- |
| budget, clients | the default, 1,500 requests a second, held for a third of the time | lifted, none |
| moves | half to `cold`, half to 16 shards | all back to `hot` and 4 shards |
| promoted | all in 146 s, held time aside | 3,157 in 300 s, when we cancelled it |
| files on a `hot` node, from 699 | at most 703 | 4,096 after 75 s, and then kept between 4,040 and 4,320 |
| disk work after the last promotion | 66 s | |

The second run is also the test of the limit on files, which held. But moves then fell from 20 a second to 7. In a later profile, with 3,570 files, 58% of a node's Java samples were the change log's marks and reads, each of which still looked at every file.
Since db2e53b only the first after a change of the files does, and a like profile had no such sample in 1,007. We did not run the batch again.
After those merges and two kills of every node, an audit of the 2 million documents found no violation.

**What it costs.**

- **These rows do owe a compaction**, like any that clients write. A flush made the fourth file of its size on `cold`, and that merge was most of the 66 s. Over the batch's second half and its disk work, compacting took 9 to 11 s of CPU on a node, and bulk calls 12 to 30.
- **Clients' p99 was far over the limit**: 174 ms against 13 for reads, and 227 against 22 for writes, with an interval from 1.4 to 60 times. Two windows of 10 s made that, at 188 and 1,097 ms; the others were at 7 to 72. We suspected the flushes, which ask no budget, but none fell into those two. In the worse one, 750 moves ended together. No request failed.
- A load's sync is shared with clients' writes, which wait for it.

**A table on `cold`**, against a6d72fd, on one node. Each run has new documents.

| KiB on the disk | a6d72fd | now |
| --- | --- | --- |
| the node's folder after one table of 200,000 documents | 83,004 in 14 files | 82,732 to 82,876 in 2, three runs |
| and after 300 more of 300 each | 119,736 in 29 | **172,200** at first; 176,076 with a flush of the table; **119,584** in 3 with the flush below |

The small tables' rows lay uncompressed in the commit log, and on a ring that nobody writes to they would have stayed for months. A flush of their table was not enough, since other tables' lines kept whole segments.
So a node now empties its commit log 30 s after the last small load, and counts that as pending work. Under 16 MiB is left where it is.
