# What is open in 0.5.0

## The long runs

`soak` passed on 8dd42fcb with 5,028 moves, and no violation in 1,192,435 reads and 178,075 writes. After [2200](2200-the-long-scenarios-and-a-full-soak.md) was written, `cut` passed on e7d41397, and `add-site` and `growing-ring` on 57d77ba1.
`some-sites`, `rebalance`, `stale-servers`, `rolling-restart`, `flapping` and `clocks` last passed in their long forms before 0.4.0.

## New seeds

On 8dd42fcb five of 5,675 failed, and are mended. On 030aabb9, the last change to the product, six of 10,000 failed.

| seed | kind | cause |
| --- | --- | --- |
| 30000251 | the checker's | A paused read found nothing, as its table had been deleted and made anew |
| 30000616 | a stall for good | Two sites retired each other as one founded a group. The other lists it, and never gets its record |
| 30001121 | a loss, beyond the assumptions | All three disks of a placement in one site were put back. Only a successor's unfinished clone had the write, and a restart discarded it |
| 30006640 | a wrong status | A stalled delete landed after a collecting move, below its floor, and the move showed `erased` on an earlier count of markers |
| 30007000 | a stall | A repair did not end. Its cause was not found |
| 30008995 | a stall | A feed waits for a group, as in 30000616. It was not looked into |

The fixes of the first four (`journal/2361-fixes-that-wait.patch` at 7a7b6a39) each have a test, and make their seed pass. **They are not merged,** as no whole run of the tests has seen them. That for clones costs disk and a full comparison, and was not tried on RocksDB. That for `erased` only narrows the moment.
The second to fourth seeds are expected failures in `AssumptionsTest`. The return that read too much, in [2410](2410-the-last-check-of-0-5-0.md), has no such mark, as it has also passed.

## Changed tests

The new check of a token's rate (19ae1fae) is laxer in its first seconds and stricter afterwards, as the manual has it. Counting a feed's pages after a late creation is as strict. Someone who wrote neither read both.
