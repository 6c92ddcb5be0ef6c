# Settling after a cut

**Problem.** On 144 machines, writes made in a cut were not readable elsewhere 10 minutes after healing, and the healing cost a site its leases (0008). Hints had one fixed rate in bytes: too slow for an import's, and a
flood of the catalog's. Repair knew of nothing better than to visit every table.

Two scenarios now show both on one machine of 8 cores, with 12 nodes. `backlog` has 8,000 tables, a cut with an import of 200,000 documents, and lost hints. `rush` has 200,000 tiny hints for the facts' partition.
Both failed on the code as it was. **Neither lost a lease or failed a request there**, so they show the slowness but not that collapse. Each figure is one run, on virtual machines whose speed differs.

## Hints

| option | verdict |
| --- | --- |
| a fixed rate in writes and bytes (not built) | wrong for every machine but one |
| the receiver grants rates by its load (not built) | needs messages of its own, and does not see a full link |
| no hints for the catalog (not built) | every sheet would need a repair of its own, and data hints would still be wrong |
| **each sender steers by its hints' own round trip** | a hint waits in the queues that a fact or a heartbeat waits in, so keeping its wait short keeps theirs short |

Our first guess was to tolerate 15 ms on the median. Clients' p99 then stayed near 100 ms. It is now about 5 ms on the slowest tenth. Once it had room, a node sent its 300 MB of the import in under a minute. At the old rate three nodes still held that much each after three.

## Where to look first

| option | verdict |
| --- | --- |
| nodes read the tables from their hints (not built) | gone with the hints |
| servers note tables (not built) | one write to a large table costs all of it |
| **servers note keys, always, one line every 5 s** | needs no knowledge of a cut, so it has the writes from before anyone noticed one. A key costs a read in every site |
| rounds skip the tables that nobody noted (not built) | "sites agree up to" would then rest on every server's notes being whole, through crashes and wrong clocks |

So the trail only decides the order, and the figure still takes a whole round. Rounds now pay for each shard, since empty tables cost no bytes and so went unpaced.
In the simulator, with 1,000 tables and all hints lost, a cut's writes settle within 20 s, before the round has ended.

## The floor under the repair's rate

This was the hard part. `backlog` reads back so fast that its clients are always slow, so the trail runs at the floor. In `rush` the same floor is what hurts.

| | `backlog`: the cut's writes, s (limit 60) | its round, s | `rush`: p99 of writes after healing, and normally, ms (limit 5 times) |
| --- | --- | --- | --- |
| as it was | **114** | 168 | **357**, 11 |
| hints by their median; the trail beside the round, 16 KiB a shard | **84** | 272 | **5 s laps of 68 to 149** |
| the trail first | **73** | 243 | |
| 4 KiB a shard | 36 | 215 | **162**, 22 |
| a floor that rises in half a minute, whatever happens | **66** | 310 | **151**, 13 |
| it rises only while clients are slow even there | | | 71, 14: just within |
| **and quickly if they are five times slower; hints yield sooner** | 51 | 256 | 35, 9 |

With 90,000 hints, tolerances of 10 and 5 ms had given 48 and 27 ms. The 162, 151 and 71 are from a slower machine than the others, where the last version was not run. **The margins are thin**, and the round takes
half as long again as it did, since it now gives way.

## Near capacity it is no better

Two sites, each node held to one core, a cut of 60 s, and the 90 s after it. No run lost a lease. Every failure was the load's own, for want of a connection once answers took seconds.

| requests a second, and busy before | as it was | versions of this change |
| --- | --- | --- |
| 1,500, 35% | none failed; hints gone in 30 s | none; 20 s |
| 5,000, 63% | none; 60 s | none; 40 s |
| 6,500, 70% | none; 90 s | **13,754 failed** with the last version, after the hints had gone in 60 s. 16,246 with an earlier one, on a machine then 90% busy |
| 8,000, 75% | **27,972** | **28,387** and **110,419**. Two more runs fell behind before the cut, one of them with repair turned off |

Such a ring has a cliff: once behind, it stayed behind with the repair at 32 KiB/s and hints at their least. A rate that rises until the median moves can walk over it, and the trail repeats what hints bring anyway.
So at 70% **this may be worse than before**; one run each cannot say. We would next skip the trail while nodes hold all of their hints and are draining them quickly.

That guess was wrong: the cliff is made by hedges and spare reads (0120).

## On the way

Nothing ever settled the tokens, and the catalog's hints expire after 15 minutes. So a token revoked early in a longer cut stayed good in the other sites. We found that by reading. Movers now settle them after each alarm, and every 10 minutes.

A node that died and stayed away raised no alarm, and left its hints to a routine round. It now does after a minute.

**Not built:** anything that slows an import. Nor has any of this run on 144 machines.
