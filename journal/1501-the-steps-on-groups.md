# The steps on groups

**Problem.** The design gives each step one piece of work: fill, carry, a barrier on the sources and a carry, a carry before the switch, and a purge by each replica. Built just so, the own store lost things that users have on Cassandra.
The fault scenarios and the old stories, played on it, showed them. Changes to the steps went into the model of [1500](1500-a-fill-in-two-passes.md) before they were merged.

## A source that lags

The scenario `lag` demands that a mirroring move ends while only its source's ring lags. A barrier on the sources waits that lag out.
At COPIED every site has confirmed its carry. So what it acknowledged is logged in its target, or came there unlogged and is in every site's source. A barrier on the target therefore does too, and a site takes whichever ends first.
With a site retired during the move it still needs the sources.

## A source that dies

Clients of a held move need both copies, and on Cassandra a promotion frees them from a dead source. The carry before the switch waited for that source for ever.

| option | result |
| --- | --- |
| Skip the carry after 10 s | A stale read if the mirror has lost disks: the story `a-source-dies-beside-a-mirror-with-old-disks` |
| Skip it if the mirror covers the last carry's marks | A disk from after that carry covers them, and lacks later writes. Not built |
| Skip it if a quorum of the mirror has the terms that it had before that carry | 7 of 500,000 histories had a stale read |
| **The same, with the terms recorded only by a site that confirmed MIRRORING** | 0 of 500,000, together with the barrier above. 1.9 million of their switches went without a carry |

In the failure that was read, a retired site heard of COPIED without ever having shaken hands, so its servers still wrote to the source alone.

## Creations

A creation's storage is opened empty, and all its rows are logged. One that loses a race is live without being driven. At first only movers opened those, and in 3% of the simulator's runs a retired site, whose movers have stopped, could not export its table.
Now any process that loads such facts opens the storage. A request that comes between the load and the opening still gets a 503, which it does not on Cassandra.

## Purges

A replica may return after its table's facts were pruned, with a shard of which only streams had told it. So each storage's table is recorded for good before it is filled, and so is the end of a deleted table.
A purge needs one replica of each shard to answer, where the design asks for none. Seals travel by the logs, and movers look for sealed shards, so with none sealed nobody would come back to the copy for an hour.

The rule that a site switches by itself, whatever it hears, failed its own story at first. The other sites had pruned the creation, and with it the name of the old primary. The order's `from` now stands in.
