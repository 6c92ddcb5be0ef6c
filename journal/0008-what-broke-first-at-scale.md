# What broke first on 144 machines

The figures are in journal 0127.

**We guessed** that leases would break first: 600 heartbeats twice a second, and every server answering every announcement. They did not. A handshake with 150
servers took 63 ms, and a batch ran through paused servers and power losses. Making the gap between announcements grow with the roster was enough.

**What did break is replication between sites,** which the moves were designed not to depend on, and so had the least attention.

1. *Nothing slows a writer whose site is keeping up and whose peers are not.* A write is acknowledged by its own site. An import at 25 MB/s left 1.8 GB of hints on the nodes of its 16 partitions.
2. *Hints are a queue.* We had slowed them so that healing would not swamp busy nodes (0031 and 0032 have that story). Cassandra divides the rate by the ring's size, so a node of 36 sent about
   85 KB/s, and the writes of a later cut stood behind hours of import.
3. *An urgent repair round visits every table,* in name order, and gives way to clients. With 70,000 tables it had not ended 10 minutes after healing. Journal 0006 left that open, expecting it to matter at petabytes. It matters at 70,000 tables of any size.
4. *The same rate is too high for the catalog.* Its hints are tiny, so a rate in bytes is a flood of mutations. After healing, the site that had been cut off lost its leases for 20 s.

A repair that was asked for, of named tables, mended each within a minute. So the mechanism is sound, and what is missing is knowing where to look.

| what we would build | for | against |
| --- | --- | --- |
| faster hints | one setting | it is what made half of the requests fail after a heal (0082) |
| **servers note the spans that they write while another site does not answer, and repair starts there** | work in proportion to the cut's writes, not to the tables | a write just before the cut is noticed, or by a server that dies, still needs the full round |
| no hints for the catalog | facts are sent again and settled anyway; most of its hints are news that has expired | every other sheet then depends on its own settling |
| 429 for batches while hints pile up | the backlog never forms | a site that is cut off must go on serving, and the two look alike from inside |

We then built the second, by keys and not by spans, and hints that find their own rate in place of the first and third ([0101](0101-settling-after-a-cut.md)). The fourth is not built.

**Our own mistakes in the run.** We imported at full speed just before measuring, so the first baseline is of a cluster that was still repairing. And the first
scaling run's checks failed with "too little happened", because reading back in other sites was counted as having clients there. The checker was fixed, and that run was not repeated.
