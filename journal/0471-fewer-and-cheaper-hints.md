# Fewer hints, and cheaper ones

**Problem.** Each node steered its hints by their round trips ([0101](0101-settling-after-a-cut.md)), with 200 lines and a dozen constants, outside any budget. After an import they drained at 0.3 MB/s, and after a cut `rush` mostly failed all the same.
The rig showed that round trips follow the hosts' noise ([docs/rig.md](../lab/RIG.md)).

**Now** a node sends at most 500 hints or 2 MiB a second to each peer, within its budget, and none in a hold. A fixed limit remains because no sender's budget can see the receiver.

## None for a site that is cut off

Hints bring each write of a cut three times, and a [push](0470-pushing-changed-keys.md) each key once. So a ring that holds only rows keeps none for a site of which no node is alive.
After 10 minutes of 500 writes a second, a node had 5 to 14 MB of hints, from the seconds before gossip noticed.

P1 never rested on hints: the simulator loses all of them in some runs, and `stranded-no-hints` and `planted` keep none. The price is that only movers bring the sites together after a cut.
It was checked that they do not in a hold: on a local cluster a write stayed missing through 30 s of hold after healing, and came within 10 s of its end.

Dropping the catalog's hints too would be simpler, and would pass `rush` by leaving it nothing to test. But one table's audit record has nothing else to carry it. So a ring with the catalog keeps all its hints.

## In batches

| the long `rush`, on 8 cores | p99 of writes after healing, and normally | times (limit 5) |
| --- | --- | --- |
| 250 a second to each peer, one by one | 604 and 28 ms | **21** |
| 500 a second, 32 at a time, applied in batches (32c039f) | 26 and 13 ms | 2.0 |
| the same on 765c823 | 15.5 and 13.2 ms | 1.2 |

We had expected the budget to hold the first back. It did not: twelve nodes on one machine each think that they have eight cores, and the cost was at the receivers, where each hint had a thread and a sync of its own.
A lower rate would have passed too, and made the draining slower yet. Instead, hints between sites now take the path of other writes between sites, and share their frames and one sync. The first run was on another machine than the others.

After an import that left 0.2 to 0.9 GB on each node, with the budget lifted, a node's hints shrank by about 1 MB/s, to three peers. That is better than 0.3, and still takes minutes, in which they mostly repeat what a push has brought.
Hints inside a site still go one by one.
