# Costs, runs and leads of 0.6.0

## Costs

Medians and ranges of three runs each, of `lab bench move --megabytes 500 --rate 2000` and `lab bench requests --rate 6000 --megabytes 50 --turns 2`, on 32 cores of a noisy host. 3805 came later.

| | 7a7b6a39 | 95cd0e70 |
|---|---|---|
| A move, s | 16.4 (14.8 to 21.9) | 15.3 (14.8 to 17.5) |
| Reads' p99 beside it, ms | 6.3 (5.8 to 7.7) | 7.2 (7.0 to 7.3) |
| Writes' p99 beside it, ms | 17.4 (13.6 to 22.2) | 13.8 (13.4 to 18.6) |
| Writes' p99 before it, ms | 6.8 (6.4 to 32.6) | 23.2 (14.4 to 28.4) |
| CPU for a request, µs | 1,132 (1,106 to 1,283) | 1,239 (1,154 to 1,278) |

The gap before the move has now shown in two of three measurements, and has no known cause. The cost of 3860 on a fast link between sites was not measured.

## Runs

On b2096654, outside tests checked records of requests in four shapes of cluster, with three minutes of faults each. Another rolled 1 GB from 46c04512 amid about 110 moves, damaged disks and losses of power, and then restored its backup. None saw a lost write or a stale read.

**Not run on the last commit:** 10,000 new seeds, the long scenarios, the soaks, most cases in `by-hand/`, and a fresh clone on 2 cores.

## Leads

None has a test.

- A folder in `aside/` with 48 MB unreadable, a loss of power and a second bad footer kept a group down for 5.5 minutes, once. `SortedFile.passDamage` repeats its bisection for each row.
- Under a steady lag of 4 s each way, a fill got 8 of 20 MB across in 200 s. It was no better before 3860.
- At 200 ms between sites, a guest's feed drained about 20 changes a second, and held erasures for over two minutes.
- A promotion whose next move was cancelled once kept `promotedEverywhere: false` after its old copy's purge.
- By reading: `node drain A B --wait` fails if A is removed while B still drains. A joining site's server may answer a batch's rollback from a catalog that lags. `requireGroups` may refuse a plan's line by a stale view, as in 3803.
- `FeedExpiry` also excuses a 410 for groups that several other sites hold, and could be narrower (3890).
