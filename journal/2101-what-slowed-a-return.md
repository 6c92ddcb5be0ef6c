# 2101. What slowed a return

A rebooted node should vote within 10 s, having read under a tenth of its data. Every figure here is one run.

## The scrubber read beside it

`by-hand/a-return-costs-what-was-missed` had last run before the scrubber's rounds were shortened, and now failed. In a second run, a neighbour's upkeep threads were seen to read 64 MB at a time, which is one file.

| code, at 1 GB | votes after | read by the three | by the node alone |
| --- | --- | --- | --- |
| 68e203b5 | 4.1 s | **109 MB** | 40 MB |
| the same, with batches ten times as large | 8.0 s | 52 MB | 47 MB |
| with the changes below | 3.5 s | 36 MB | 35 MB |

Longer rounds would only have made that rarer. So a replica of over 128 MiB puts a check off while a neighbour is away, and for 30 s more, but for five minutes at most.
A reboot also read its last log a third time, to look for a torn end, and no longer does. That was not measured by itself. The case was not run again at 10 GB.

## An urgent copy waited behind a paced load

On real machines of one core, a node that rebooted amid a hundred fills was not ready after 67 s. Its log was lost.
The first guess, that a join's copies are paced, was wrong. But a copy's verification waits for all loads of its shard, and a move's load waits for the budget or a hold.
In the simulator that left a shard without a quorum once a neighbour died: `GroupMovesTest.anUrgentCopyDoesNotWaitBehindAPacedLoadOfItsShard`.

| option | why, or why not |
| --- | --- |
| Do not wait for such a load | Its unlogged rows could land in a filled shard, whose lineage does not account for them |
| Refuse paced loads while joining | It would not help a voter whose clients wait |
| **Run the replica's loads at once while something urgent waits** | Built, as `LoadPace` |

`by-hand/a-reboot-amid-fills` plays it with 600 MB. The last two rows are from an edited copy with four writers.

| the nodes | before | after |
| --- | --- | --- |
| share five cores | 4.7 s | not run |
| have one core each | 7.8 s | not run |
| have one each, beside a busy loop, and the reboot comes later | 30.1 s, as the last fill ended | **20.6 s**, with half of the fills to go |

**So on a busy core, amid fills, the 10 s are still missed,** and the run on real machines was not repeated. A join copies every fill that ended while it was away, and then from its second neighbour those that ended meanwhile.
Letting the other shards vote during those copies would end that. It is not built.
