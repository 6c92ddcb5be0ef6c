# Eight thousand creations brought the catalog down

## The problem

The long `backlog` begins by creating 8,000 tables, 256 at a time. On four sites that shared five cores with another cluster, creations fell from 2,544 in the first minute to 743 and 501 in the next two.
Servers lost their leases some 30 times a minute, 4,675 requests failed in one, and movers sent facts again 6,991 times in it. The run was stopped after four minutes. The short form has 60 tables, and had passed.

## The causes

1. **Nothing shared a call.** Movers hold back their catalog calls for up to 100 ms and allow 1,024 at once, since Cassandra's adapter merged them into a few statements. The own store's adapter sent each alone, to two or three replicas, or to twelve.
2. **Waiting made more work.** Each table that waited for other sites wrote its facts again and read them from every site, as often as every 5 s, however many tables waited.
3. **Leases queued behind streams.** A node read its site's leases on the same threads as the pages of its logs.

## The fixes

- While four or more catalog calls are under way, the reads or writes of one turn of the loop share the next. In the simulator 500 creations took 58,795 calls before, and 3,422 with every call sharing. `GroupMovesTest` allows 10,000.
- The time before facts are sent again grows with the number of tables under way, so a mover does it about three times a second in all.
- A site's own catalog is read on threads of its own.

| build | cores that the cluster got | result |
| --- | --- | --- |
| before | 2.9 | collapsed |
| with shared calls alone | 2.3 | **collapsed too**: about 2,200 facts sent again in each 10 s, and a quarter of the sampled node's time in pages of streams |
| with all three | 4.8 | 8,000 tables in 323 s. Of 32,173 requests meanwhile 80 failed, for lapsed leases. The scenario passed |

The last run had more cores too, so these runs do not show what the second and third fix gain by themselves.

## What lost

- **Rounds, one at a time for each site.** A round that hangs for 5 s would hold up the leases' calls behind it. Argued, not built.
- **Always waiting for the end of the turn.** Built first. The simulator catches the requests of a write as it is made, so three stories lost their ghosts. A lone call also gains nothing by waiting.
- **A queue for creations,** as moves have. It would not help a batch of thousands of moves, or the end of a cut. Argued, not built.

## Still open

Leases still lapsed now and then while every core was busy. The cause was not looked for.
