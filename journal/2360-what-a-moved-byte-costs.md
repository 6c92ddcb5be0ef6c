# What a moved byte costs on separate machines

## The question

Two sites of the rig moved about 100 MB/s, at 110 µs a row in each, where the roofline is 33. Where does the rest go, and which part of it do clients notice?
One machine cannot say: its network is nearly free, and its nodes share one disk. One site of the rig, 14 machines, is the least that can.

A second question needs two sites: do the gains hold when other sites' streams write into the mirrors, and each step waits for a distant site?

## What one site showed

**Compaction cost as much as the copy.** In a profile of two `hot` nodes it had 20.5% of the samples, and the copy's threads 27%. A node that had ingested 6 GB had compacted 20, its first filling included.
A purge's deletion shares a small file with a few of clients' rows, and those lie all over the new copies. RocksDB hurries such a file down, and writes the whole gigabyte below it again, after every few purges.

| change | why |
| --- | --- |
| No file is built above more than 160 MB | Only the files near a deletion are then written again. In a test with 480 MB, over half of the files stay, where none did |
| While fills go on and the disk is under half full, purged space waits, and no compaction begins with under six files in level 0 | It would write rows that are about to be purged |
| Files are dropped for eight ranges at a time | A whole batch's ranges now fall due together, and writers wait for each drop |
| A large shard's size is kept until a 32nd of it has been written | Measuring it again took 2.6% of a node |
| A piece is charged 1 ms besides its CPU, and the time that the host steals counts with the requests' | Small tables were the dearest seconds of a batch, and cost the budget least |
| A budget of 1.3 cores runs two pieces of a priority, and not one | Half of a piece's time is the disk's |
| *Then:* four lanes for each group of a table, up to four parts in flight on a node with cores to spare, and a budget about an eighth lower | The first third of a batch ran at three times the speed of the last, when only the largest tables were left |

All runs were on the same 14 machines, at 3,000 requests a second, one build after the other and not in turns. No request failed, and every answer was right. The first six changes were measured only together.

| build | MB/s of each batch | p99 ratio of reads / writes / moving tables | µs a row | seconds of disk work | MB/s without clients |
| --- | --- | --- | --- | --- | --- |
| 53ef2a98 | 146, 109 | 1.10 / 1.27 / 1.73 | 99 | 26, 52 | not run |
| the first six | 160, 172 | 1.43 / 1.46 / 1.42 | 64 | 13, 14 | 258, 223 |
| all seven | 137, 175, 171, 168 | 1.16 / 1.22 / 1.30 | 64 | 21, 12, 11, 11 | 306, 291 |

The ratios' intervals are about 0.3 either way, so they show no difference. The first two builds had a profiler on some nodes for part of their first batch.

**Clients notice the steps more than the bytes.** While the 100 smallest tables went through their steps, the median read took 6 ms. While only large ones were copied it took 4.5, and in holds 4.1. Every request crosses the one machine that also has the movers.

| not built | why |
| --- | --- |
| Give each chunk to the least busy replica | A repeated chunk must reach the same one, which remembers it. Two replicas now share a table's chunks by their hashes, which was not measured by itself |
| Leave rows that hardly compress as they are | By the profile LZ4 takes 3 µs a row, and saves the network 8 |
| Ingest beside clients' writes | The whole distribution of latencies rose, and not its tail, so stalls were not the cause |

## What two sites showed

On 28 other machines, some of whose hosts stole half of their time, 8eba243d moved **45, 44, 71 and 125 MB/s,** at ratios of 1.31 / 1.32 / 1.63. Its JVMs were new.
In the second batch one site had loaded all tables 80 s before the other. The slower one's nodes then took half a core on the threads that unpack loose rows, collected garbage and compacted, and their budget took all that for requests and fell to 6%.

The quicker site's verifications log the rows that clients have changed, and streams bring those to the slower site's mirrors. A file is cut at each, until the stretches are too short for files. So the site that was behind fell further behind. We infer that from the threads and the movers' logs. It may also have been the batch of 46 MB/s in [2160](2160-a-thousand-machines.md).

| option | verdict |
| --- | --- |
| Files for shorter stretches | Tens of thousands of ingests |
| Flush, and ingest above those rows | Each file would land in level 0, and be written twice more |
| **A site verifies only once the others have loaded,** unless they get no further | Built. The move waits for the slowest site anyway |

Two sites were then run once more, on d74766b0, with two batches to warm up: **112 MB/s within every limit** ([figures](../docs/results/two-sites.json)). The threads for loose rows took 0.01 to 0.03 of a core.
These were other machines again, whose hosts stole far less, and the build had the day's other changes. So the run does not prove the cause. One site's own ratios were over the limits, at 1.28 / 1.26 / 1.63, and the other's well under.

## What limits it now

The budget does: about a quarter of each node's cores, at 69 µs a row in each site. The ratios leave no room to raise it. Of the copy's threads, building and compressing files is over half. The whole rig was not run, as the targets on one machine are not met.
