# Nothing is forgotten, and memory stays level

**The problem.** [2928](2928-what-grows-for-good.md) listed what only grows, by arithmetic. The plan was one horizon of 30 days, agreed by all sites, beyond which an old disk is set aside, so that records, lineages and old logs could go.

**The measurement.** `YearOfMovesTest` plays 56 weekly batches in two sites, with a week of one minute and a reboot of each node every four. Its 16 tables move seven times as often as the customer's. It counts every collection in every process by reflection. One seed each, on the same commit, with the four changes below switched off and on:

| after 28 and 56 weeks | off | on |
| --- | --- | --- |
| Logs named in the nodes' lineages | 106,752; 401,984 | 7,744; 7,936 |
| Elements in the nodes' collections | 31,503; 39,741 | 25,981; 26,916 |
| The same in movers | 988; 1,044 | 938; 948 |
| Lines of the catalog that an idle minute reads | 3,957; 5,628 | 2,554; 2,560 |
| A batch's calls | 6,837; 6,368 | 6,486; 6,775 |
| Its simulated seconds | 5.2; 5.3 | 5.2; 5.1 |
| Logs named in the nodes' other vectors | 20,200; 39,088 | 17,379; **34,674** |
| The shared catalog on a disk, MB | 1.1; 2.1 | 1.1; **2.1** |

**A wrong guess.** 2928 blamed the records of purged shards. They lose their lineage at the purge, and grow only in proportion. What grew with the square was the lineages of *live* shards: a part for each move, each with a log for each join. Batches never slowed in the simulator, which charges nothing for a larger message.

## Why there is no horizon

| for purged shards | why or why not |
| --- | --- |
| Forget them, and set an older disk aside | A replica that is wrongly taken for old loses its folder, and its salvage and the erasures go by the very records that are gone. All of that to save about 150 bytes of disk for each shard |
| Call every unknown shard below some id purged | A move that was queued for long, or ordered by a slow clock, would have its target sealed, and seals spread |
| Pack the records | About a sixth of the memory, and not level |
| Read the disk whenever a record is missing | It would block the loop |
| **Keep them on the disk, and refuse once while they are read again** | Chosen: `OldRecords`. It needs no agreement, no new format and no trusted clock, and an old disk is treated exactly as before |

Only the last was built. With the refusal taken out, neighbours copied an erased shard back from an old disk (`a-disk-from-before-the-horizon-is-put-back`). On real nodes with logs of 40 s, a disk from three batches earlier was put back under load: its neighbours read their records again and copied nothing, and none of 77,168 requests failed or was wrong. A recall costs a scan of the records, and they then stay for a day. A replica still opens with all of them, for a minute.

The refusal must never reach a timer. An outside storm with logs of 20 s found one that did. Two such paths are closed: a replica's check for missed fills, and a stream's read of the log's tail. `a-missed-fill-is-from-before-the-horizon` showed the first only when recalled records stayed for 4 s in place of five minutes, and no test shows the second. With that stay, one of 26 seeds never ended an erasure, as each try met a new refusal.

**Lineages** are lower bounds, so leaving parts out can only cause a comparison. But every carry checks that its keeper covers the source's whole lineage, so plain truncation made every move compare in full. A fill therefore hands on a digest in their place (`Ancestry`). Its name is the same in all sites unless one has reopened a shard, which movers look for. With that alone the logs in the nodes' vectors still went from 49,896 to 117,073 between weeks 26 and 52. So a fill also leaves out the logs that had ended before its source began (`LogEras`). A table that has lain still for years still has a long vector after its next two moves.

**Batches** stay, as the same plan must never run twice. Movers, policies and lists go by an index (`BatchIndex`).

**Facts** after a cancelled collection are now pruned around it.

## What still grows

- **A replica's own vector,** by a log for each join: 144 a year in four sites with monthly reboots, or 1.6 kB in each message of a stream. The design that I would try gives logs ids in the order of time, and a vector a floor below which every unnamed log is complete. Stored vectors of any age would then still compare. But an old disk's unheard writes would count as covered, so this one does need the horizon, and a mistake loses writes in silence. It was not built.
- **The catalog's disk,** by 4.5 kB a move in two sites, or 1.2 GB a year. Nearly all is the history of orders, by which a repeated request is recognised. Nothing reads it in bulk.
- **A node's disk,** by its records. A new site's replicas are told of all of them in one batch, which would reach a frame's 32 MiB after some eight years of moving only tables of 256 shards (calculated).

## A node's resident memory levels off

Three real nodes with heaps and caches of 384 MiB each took 400 requests a second, and moved 48 MB in 24 tables every half minute. Their anonymous memory was 300 to 314 MiB before the moves, rose by about 70 MiB a minute to 650 after six, and then stayed at 655 to 674 for the last eleven. The mover stayed at 210 and the server at 140. That is a run of 20 minutes, which could not show a leak of under about 2 MiB a minute.
