# No one clock ends a retention, and no later move does

**Problem.** A table was deleted with `retain=24h`, one site's movers were set 25 hours ahead, and its only copy was gone in 27 s. The first site whose clock said so wrote EXPIRED, and the others only confirmed that they saw no cancel.
Also, an order retired every storage below it. So cancelling a second move, which retains nothing, purged the copy that the first had promised to keep for a day.

## Clocks

| option | |
| --- | --- |
| each site waits for its own clock before it *confirms* EXPIRED | Saves the rows, but the step alone already refuses a rollback and an export |
| any two sites agree | Two sites may share a bad time server |
| **each site records that the time is over by its clock, and EXPIRED needs all of those facts** | A wrong clock can only make a retention longer |

A clock that was ahead at the promotion and is then put right would keep the copy for too long. So a mover also counts on its monotonic clock, from when it first saw the wait. With a single site there is only one clock.

## Later orders

| option | |
| --- | --- |
| the cancel waits out the earlier retention | The abandoned copy would stay for a day, and it is often why the move was cancelled |
| keep driving the earlier order to its own purge | Two orders of one table are then driven at once. The race between an expiry and a rollback must be argued again for each pair, and we found a case that leaks a storage for good |
| **an order lists the copies that it spares; when their time is over, a mover writes one more order that retires them** | Only the top order is driven, as before, and its expiry races a rollback as any other does |

That last order ranks just above the one it follows, like the replacement of a void order, and operators never see it.

**What the simulator found.** The first version wrote such an order as soon as one spared copy was due. A table that had been moved many times with a short `retain` then needed one order for each copy,
and was not clean after four calm minutes (one of 878 runs). A site now first records every retention that is over.

**What it costs.** A table's facts are not pruned while an old copy is spared, since they are the only record of whether it has expired.
