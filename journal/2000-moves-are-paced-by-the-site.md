# Moves are paced by the site

## The problem

[1801](1801-what-still-keeps-moves-noticed.md) left steps that no budget covered. Runs of 321ddb68 and 04e7aeb9 on separate machines then showed that the pacing had been fitted to twelve nodes on one disk.

| where | seen |
| --- | --- |
| Three hot nodes of one core, 70% busy | 600 MB moved at about 2.5 MB/s. The share sat at its 5%, compaction took most of that, and each hold threw the compactions away. The copy ran on ordinary threads, and the compilers took 23% of a node's CPU |
| Two sites of the rig, 3,000 requests a second each | 33 to 40 MB/s by default. With the budget lifted, 88 and 101 MB/s, at 1.12 times the reads' p99 and 1.15 times the writes' |

**The roofline.** On those machines a row of 1 KB costs about 66 µs in each site's workers. So 40 GB in 8 minutes need 5.5 cores of a site, which 216 nodes have even at 5%.
But two movers kept 16 loads in flight, whatever the site's size, and a budget cannot be saved up.

## What was built

| change | why |
| --- | --- |
| `SitePace`: 1.5 to 5.5 chunks in flight for each node, more large moves, and slices down to 32 MiB | Most nodes had nothing to do |
| A piece is paid for afterwards | At 5%, each stage of a lone piece had first waited 28 times its CPU |
| Pieces of up to 1 MiB have their own lane and priority | A table's chunks go one after another, and each waited for some large piece's debt. Found by arithmetic, and not in a run |
| A node with a machine of its own gets 34% at a fifth, and not 12%. Any node gets 0.15 of a core | The runs above |
| Small moves begin at even intervals while clients are busy | Their steps run on the nodes' loops |
| A gathered batch of calls to the catalog goes as one. Its first four had gone alone | See below |
| A server loads a busy table's view as soon as it is announced, and servers are woken eight at a time | Four announcements of a move each kept a request waiting on every server |
| Parts are spaced on the wire; the full compiler is niced once a node fills; the idle class is given up later | All three took a single core from its clients |
| Compaction crawls through a short hold, and gets a quarter of the budget beside fills. Files are not rewritten for purged space while fills go on and the disk is under half full | See above. A batch would also have had the same files rewritten after every few purges |
| A purge's note for the reclaimer rides on the next sync | It had one of its own |

Only the shared calls were measured by themselves. In the simulator, 48 moves in four sites, through to their purge, took 5.8 s before and 5.7 s after.

| calls | before | after |
| --- | --- | --- |
| all | 28,703 | 19,892 |
| movers' writes to the catalog | 4,707 | 1,428 |
| their reads | 3,151 | 1,543 |
| for shards' marks | 10,590 | 8,322 |

A mistake on the way: with more lanes than slices of its own, a mover at once repeated the slices that it had offered to its helper. A pass is now shared only from twice its lanes on.

## What is left on one machine

These are single runs on 32 cores, with the first half of the changes.

| | 321ddb68 | then |
| --- | --- | --- |
| `lab bench move --megabytes 10 --rate 2000`: seconds; cores, over the quiet ones; p99 of reads / writes, ms | 4.6; 14.7; 38 / 78 | 5.0; 12.3; 36 / 78 |
| 2,000 small moves in one site: seconds to the purge | 17 | 54 |
| their p99 of reads / writes, ms, and that before | 20.1 / 26.8; 3.8 / 5.9 | 9.5 / 14.5; 4.3 / 6.9 |

So a third fewer calls hardly changed what 48 tiny moves cost. That is over 1 ms a call, and the likely cause is 28 JVMs that run those paths cold, and compile them.
In a profile of 200 MB, the copy's own threads took 28 µs a row in a site. Four sites then need 112 µs before any step, packet or sync, so 90 cannot be met while all three replicas read their copy back.
At 60 MB/s the one disk would write 720 MB/s, before compression, and read it again.

| tried, and dropped | result, one run each |
| --- | --- |
| Pauses of 4 ms as the collector's goal, with a hedge after 3 ms | Reads' p99 during the move was 7.7 ms, against 8.0 and 8.4. A wrong guess: a node had paused for at most 28 ms in all, in 22 s |
| Letting the mover skip a carry by the marks alone | Not built. It is a new rule of safety, and saves nothing where each shard has other nodes |

## The last runs

`lab bench move --megabytes 500 --rate 2000 --warm-up 20 --quiet 8` on 32 cores, in turns. No request failed, and every answer was right.
A fresh machine's first run was always its slowest, and here that was 321ddb68's. So the gain is nearer a fifth than the medians' 30%. The quiet p99 of writes was often twice as high before the move as after it, which flatters their ratios.

| | 321ddb68 | 7fc7851f |
| --- | --- | --- |
| MB/s | 19.8, 23.8, 27.9 | 31.0, 30.8, 32.8 |
| µs a row | 475, 443, 404 | 375, 382, 364 |
| p99 of reads during the move, ms | 8.7, 9.2, 8.2 | 9.1, 8.4, 10.4 |
| that of writes | 14.3, 15.0, 12.9 | 15.7, 14.0, 19.5 |
| p99 ratio of reads | 1.80, 2.04, 1.79 | 2.13, 1.88, 2.10 |
| that of writes | 1.38, 2.17, 1.59 | 1.59, 1.31, 1.35 |

5,000 small moves among 70,000 tables, in one site at 2,000 requests a second. *Stolen* is how long the machine's cores waited for the host's.

| stolen, s | seconds to the purge | p99 of reads / writes before, ms | during | after |
| --- | --- | --- | --- | --- |
| 770 | 118 | 5.2 / 9.2 | 405 / 572 | 18.3 / 34.9 |
| 84 | 109 | 10.0 / 16.0 | 16.4 / 28.2 | 16.2 / 36.9 |

Still open: in both runs the median read took 2.3 to 2.4 ms in the 10 to 15 s after the batch, against 0.7 to 0.9 before it. The cause was not found. The reclaiming that waits for the fills is one suspect.

## Why a hold is no standstill for a running compaction

RocksDB has one limiter for all background reads, and a flush reads the end of its new file through it. These are single trials on one database, beside a running compaction.

| bytes a second | seen |
| --- | --- |
| 128 Ki, the crawl | A flush of 50 MB took 1.5 s. Alone, and at 4 MiB a second, it took 0.18 s |
| 100 | The compaction stood still, and went on at once afterwards. But neither a flush of 1 MB nor an abort had ended after 4 s |
| 1 | The flush failed, on a read of no bytes. A replica would take that for a failed disk |

Flushes that wait would stop clients' writes. Raising the pace for each flush lets the compaction go on, and aborting for each throws its work away. So the crawl stays.

The crawl had a leak. The limiter keeps what is left of its last refill, a hundredth of the earlier pace, and with a lifted budget that pace was half of the free disk each second.
A test saw the whole rest of a compaction, 40 MB, pass in a hold. The pace is now at most 1 GiB a second, and 9.7 MB passed.
