# A fix that is left for a feed's early 410 (W11)

**Found by** a review. It stays **open,** and this is an argument: nothing was built.

[2848](2848-removed-names-and-short-logs.md) dismissed reporting all of a shard's keys. That would keep the contract, which allows repeats. A feed whose log is gone could scan the affected tables with their markers, and expire only if one has collected since its position, or if it is seven days behind.

It needs a scan's cursor in each [lag](3231-a-position-for-each-unreadable-table.md), without a key that an erasure would miss. It also needs a position's age by no wall clock, and erasures that wait for such a scan. Servers of earlier releases would still answer 410. A table that has collected has no fix, as nothing names its deleted keys.

`AssumptionsTest` shows the cap.
