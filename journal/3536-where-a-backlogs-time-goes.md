# Where a feed's backlog spends its time (open)

**Found by** the full `a-storm-of-power-cuts` ([3232](3232-a-backlog-came-once-from-each-replica.md)). It was played twice more on 46c04512, on three cores, and passed both times. The second run shared them with the simulator, and logged each page. These are the pages with changes that its slowest consumer got after the faults had ended.

| limit | pages | changes | mean time of a page |
| --- | --- | --- | --- |
| 7 | 76 | 532 | 339 ms |
| 100 | 102 | 10,200 | 366 ms |
| 1,000 | 110 | 108,960 | 700 ms |

**Nothing stalled in that run.** No call failed after the faults, and nearly every page was full. Three things make up the 140 s.

- The consumer had got only 26,061 changes amid the faults.
- It got 145,753 in all, of some 62,000 keys. Most repeats come from the two copies of a move (3232).
- A page of 7 costs half as much as one of 1,000, and the consumer asks for one page at a time. So about 98 s went to what every page costs, whatever its size. By the code, that is its calls in a row: to the catalog, the logs, the rows and the catalog again. They were not timed singly.

**A wrong guess.** `QuorumRows.readAll` asks one shard after another, so a backlog from before a split into 64 seemed to need 64 round trips. A version that asked four at once was built. A simulated page took 4 round trips with it and without: a table has one shard in each group, and these rings have few groups. It was not kept, as it loosens a bound on memory. It may matter on a wide ring.

**Not fixed.** To hide a mirror's entries can lose a change ([3233](3233-an-unlogged-write-back.md)). So the full storm can still miss its limit.

**Test.** `FeedsAndReplicasTest.norIsItReadFromEachCopyOfAMove`, expected to fail, shows the repeats. It does not show the time.
