# 5,000 small moves: fast enough, but clients notice

**Problem.** 5,000 moves of 2 GB in all, among 70,000 tables, took 692 s on one machine and broke the limit on p99. The target was 300 s within 1.25 times. **The time is met, and the limit is not.**

All runs moved 5,000 tables of 400 documents in 4 shards: odd ones to `cold`, even ones to 16 shards, or back. All the traffic went to those tables, which is the worst case.

## What we changed

**We guessed that the catalog would be the limit,** since a move loads its table's facts dozens of times in each site. It never was: its nodes used 0.5 to 1.1 of their 2 cores. The limit was our own waiting.
A busy mover gathered its catalog calls for 500 ms, and has at most 1,024 in flight, so it could make 2,000 a second. We saw exactly that while 65,000 tables were being created.
Two sites 190 ms apart, three nodes each, no clients, one slot of 10 s for each setting, in this order:

| gathering, ms | moves a second | cores of a catalog node |
| --- | --- | --- |
| **100** (chosen) | 147 | 1.12 |
| 500 | 50 | 0.51 |
| none | 120 | 1.69 |
| 30 | 80, as the batch ended | 1.11 |

So gathering stays: it halves the catalog's cost of a move. That batch took 55 s, slow slots included.

**Each move read a minute of every replica's change log,** to find its own few writes since the repair's cursor. That was 6% of a storage node's profile, and two fifths of all its bulk calls. It grows with the rate of writes, and no budget was charged for it.

| option | against |
| --- | --- |
| the position of each storage's last change | under traffic most tables have one in every minute |
| one read for many storages | the mover would have to bring moves together that are at different steps |
| **a hash of the storage for each of the last 2²⁰ entries, in memory** (chosen) | 4 MiB a node |

Only the last was built. Those calls are now 0.2% of the profile, at half the rate of writes. The index only skips what it knows to be another storage's, and the rest is read and checked as before.

Smaller changes went in together, and were not measured apart:

- Moves that ask for a node's mark in one turn of the loop share the call. Equal reads of the catalog do too.
- A caller keeps 64 idle connections to a node, where it kept 16. Connecting was 4% of a mover's profile.
- A batch reads notes and checkpoints only for its large tables and its first 32, where it read them for every open move in every round.
- `lab load --create` asks all sites at once whether a table is usable. It had asked one site after another, 64 tables at a time, which was most of the 314 s that 65,000 tables took across 190 ms.

## Under traffic

Ratios are p99 while running over that while held, for reads / writes. Times leave out the held slots. No request failed, and the checker found no violation in the two records that it checked, of 0.3 and 1.7 million requests.

| machines | requests a second | code | share | result | ratios |
| --- | --- | --- | --- | --- | --- |
| two sites of 3 nodes | 2,000 | before the index | lifted after 75 s | 102 s | 28 / 35 |
| the same | 1,000 | with it | by the first curve | 4,400 moves in 152 s | 1.56 / 2.46 |
| the same | 1,500 | 884c48a | 12% | 2,625 in 125 s | 2.13 / 2.59 |
| one site of the rig | 4,000 | 7b784c7, without its limit on loads | by the later curve | **about 72 s** | **5.7 / 6.9** |
| the same, back | 4,000 | the same | the same | its first two rounds | 1.24 / 1.48 |
| the same, going on | 4,000 | 9ce745a, on movers just restarted | the same | 24 starts a second | 1.65 / 1.67 |

The last three rows are from noisy hosts, which stole up to 0.6 of a core, and from 2 to 4 rounds each. Single rounds gave 1.05 to 10. Their ratios were counted by hand from the recorded latencies, and the end of the disk work was not waited for: 6 compactions were left after 40 s.

- **On three nodes,** second by second, 100 sweeps and comparisons cost clients nothing. The spikes came with 70 purges in a second, which the budget has charged for since, and with flushes.
  40 small loads a second raised the median write from 8 to 11 ms, we think because they share the commit log's syncs.
- **On the rig's site** the budget leaves room for 70 moves a second, and they go in crowds: none promoted in one 8 s, and 1,400 in the next. The machine of the servers and movers was the busiest, at 2.9 of 4 cores, and no budget covers it.
  Each promotion also sends every server that uses the table to the catalog.

**So we tried a rate of starts again** (9ce745a): 12 a second for each mover, after a first 128, and none earned during a hold. The batch would take 210 s. But running p99 was 34 / 55 ms, against 35 / 61 without it a minute earlier at several times the rate.
That is no gain that we could show, so it was removed. It was not tried on the way out, where the ratios were worst, nor on warm movers.

**What we would try next:** that run, warm and in turns on quiet hosts; movers on machines of their own; and telling servers the new view in the announcement, so that no request waits for a load.

## One small move

It took 1.8 s for 1 MB and 5.9 s for 6 MB, under the old throttle. Now, on two sites 190 ms apart and under traffic, from the order until both had confirmed `promoted`:

| table | seconds |
| --- | --- |
| 0.4 MB | 1.5, 1.1, 1.1, 1.1 |
| 2 MB | 1.9, 1.4, 1.2, 1.2 |
| 6 MB | 10.1, 1.5, 1.4, 1.5 |

The 10.1 was the first move after every process had been stopped at once. It stood at `mirroring` for 8 s, as one does that outwaits the leases of dead servers.

## With 152 servers in a site

5,000 nearly empty tables moved in 45 s. A handshake took 0.7 s at the median and 3.1 s at most, on four machines that ran 38 cold JVMs each.
Every server answers every announcement of every mover, so a busy mover's pause between announcements now grows with servers times movers. That is by calculation: we ran only two movers.
