# What a moving table costs its clients

**The problem.** From `mirroring` until its promotion, a table's p99 was 2.6 times that of other tables at rest, and must be within 1.5.

**Where it comes from.** One site at 3,000 requests a second, on a crowded machine, with the reads of one table beside those of the others in the same moments:

| reads, p50 / p90 / p99 in ms | that table | the others |
| --- | --- | --- |
| nothing moves | | 0.76 / 1.71 / 4.6 |
| its move is held at `consistent`; twice | 0.69 / 1.54 / 3.8; 0.63 / 1.34 / 4.4 | 0.63 / 1.42 / 3.7; 0.58 / 1.28 / 3.4 |
| the same, split from 4 shards to 128 | 0.72 / 1.54 / 4.5; 0.64 / 1.37 / 4.3 | the same |
| 23 brisk moves of 130 ms each, which were the cluster's first | 2.3 / 9.8 / 37 | 1.9 / 7.1 / 23 |
| of that, during `mirroring` | 2.2 / 11.4 / 66 | 1.6 / 5.9 / 33 |

So reading two copies costs 1.0 to 1.3 times, and a split no more than another move. **Most of the 2.6 is what a move's work does to every table on its nodes,** which was 2.3 in the same runs of [4162](4162-what-the-fixes-of-0-7-0-cost.md). That is also the likely reason why a table that is being split stayed at three times: it is its nodes' only table. [Asking three](4260-which-replicas-a-read-asks.md) and the nodes' budget are the remedies for that. The rest came at the announcements: each stopped the table's requests on every server for a read of the catalog, and the first requests then paid for all that was cold about the new copy.

## The next view is loaded ahead

A server now reads an announcement, loads the next views of the tables that are in demand, looks up their busy keys in the storages that are new to them, and only then applies it (`ViewCache.loadAhead`, `BusyKeys`). Requests go on meanwhile with the old view, which is as safe as an announcement that is read later. The lookups find the groups, open the connections, load the proofs, and bring the files' indexes and busiest blocks into the caches. It costs a handshake up to 30 ms. Its gain was not measured by itself.

Keeping an entry whose next view is equal would spare the requests under way a repeat at one announcement in four. That was left out, so that no request ever spans a handshake.

## Reading only the primary

The wish was to ask only the primary until the site knows of the promotion. It was built so, for moves that are not held ("Let gets ask only the primary until their site knows of the promotion", 38948ee1), and passed all stories and 70 seeds. It was taken back all the same, for three reasons:

1. A get can return a failed write that only the source has. So the move could no longer be promoted without a dead source. The story `gets-skip-no-mirror-that-may-lose-its-source` shows the read that would go back.
2. A move may pass its barrier on the mirror alone, so that a lagging source holds up nothing. A `consistent` move promises that every site reads the other sites' earlier writes, and a get of the source alone would not. No check found this, as the simulator looks at the mirror there, and not at what servers read. The story `gets-skip-no-mirror-of-a-consistent-move` now does.
3. A read that knows of the promotion may leave out a full source, which another server may still be reading alone.

Writing the mirror first would not mend the first: a write that was sent before the mirror existed can land on the source at any time.

**What stays: gets skip the mirror during `mirroring`, and no longer.** With several sites, `copied` already has a handshake and a carry, so this adds no step. It does add a spread: a site that lost `copied` with its catalog, and confirmed it all the same, would have servers skip the mirror again after that carry (`gets-skip-no-mirror-after-a-lost-step`). A single site has no handshake there, and its `mirroring` lasts some 50 ms, so it reads both as before.

That halves the reads' calls in about a third of the time for which a table is on two copies, and in all of it while a cut holds a move at `mirroring`. It also keeps gets up beside a dead mirror then. It was not timed: by the table above it can gain at most a quarter, in that third. Writes still wait for the slower of two quorums.
