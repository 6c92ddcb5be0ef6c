# Attacking the repair beside a dead site, and the pruning

A reviewer who wrote none of it attacked [0880](0880-a-dead-site-stopped-every-full-repair.md) to [0884](0884-five-exceptions-about-repair.md), [0800](0800-a-table-that-555dafc-pruned-came-back.md) and [0801](0801-rollbacks-back-and-forth-piled-up.md).

## What broke

| | fixed in |
| --- | --- |
| A pruned rollback named the wrong source | [0890](0890-a-pruned-rollback-came-from-the-wrong-copy.md) |
| Every cut of 20 s began a reading of the tables, and a case no longer reached its point | [0891](0891-every-cut-began-a-reading-of-the-tables.md) |
| Clocks that were set right while no mover ran, which was a known issue | [0892](0892-servers-tell-their-sites-time.md) |
| One site's clocks were set right, and its agreement stayed 10 minutes old | [0893](0893-a-setback-outlived-its-cause.md) |
| An empty table whose deletion was lost was not retained | [0894](0894-an-empty-table-was-taken-for-a-purged-one.md) |

Three limits were only in the journal, and now have a line in the README and a test that is expected to fail: half of the sites dead, the audit record beside a dead site, and slewed clocks. No fix of the first two was tried: they cost time, and end with a retirement.
That a request fails after an hour without progress is documented, and a true answer.

## What held

On real processes: `a-dead-site-stops-repair-between-the-others`, and the new `by-hand/stand-ins-and-clocks`. That one sends `Decant-Time` to servers that are ahead, and has reads at `QUORUM` bring 100 rows of a stock ring and a token across, with a site dead and the hints deleted.

By reading only:

- A stand-in's cursors, checkpoints and runs have names of their own, and none publishes a time or ends a request.
- A push reads its rows as it sends them, with their old versions, so a purge's tombstones cover them. A retired site's pushes meet the fence like its writes. A read at `QUORUM` spreads erasures as one at `EACH_QUORUM` does.
- A cut makes a gap, and so an urgent reading, only if a log overflows.
- Idle rollbacks retain only the two copies that the latest two orders name, and those are also a carry's sources. They are pruned only once every site has confirmed the top order, and so has switched.

## The changed tests

| test | verdict |
| --- | --- |
| the mixed table's failures in every sample | Stricter, but for `site-crash`'s "noticed", and `overload`'s 429 and capacity, which they made easier. Those use the usual tables alone again |
| `RecoveryChecks` | As strict. The new 4 minutes begin only if the asked site is retired, which no repair there can survive, and are for a new request. It has the servers look at the sites once, and a retirement must still end without further help |
| `ExpiryTest`, `AgreementTest` | Stricter: assumptions became assertions |
| `Operators` | As strict in 19 runs of 20, and the twentieth reaches a new path |
| `RestartsIT`, `DamageIT` | The same cases on the same shape of cluster, by reading. They no longer meet what the contracts left behind |
