# What stays open of feeds and rates

Each has a test that is expected to fail. These designs were weighed, and none was built.

| bug | design | why not |
| --- | --- | --- |
| Beside a full primary, a call that finds only failed writes gets 503 ([3231](3231-a-position-for-each-unreadable-table.md)). The test is `FeedsAndReplicasTest.norDoesItFailACallThatFindsNothingElse` | Pass over the write | It may take effect later, with no further entry |
| | Report it | A later read would show less than the feed has |
| | An empty page that has not caught up | It hides that later writes of the table wait too, and `feed read` would never end |
| | Keep the table's lag, read on, and answer if nothing behind it was acknowledged | It seems safe, and is left to try. Each call would read all failed writes again |
| After a restart, reads beside an unfilled replica reach feeds ([3233](3233-an-unlogged-write-back.md)) | Take every filled shard for shared after a start | A fill that is on one disk only would give rows that no join finds. That risks a stale read to save a repeat |
| | Store what a neighbour was seen to have | Left to try. It needs a new field in each shard's record, which must not travel with copies |
| A first burst gets a second's worth on each server ([3415](3415-bursts-below-a-rate-got-429.md)) | Save up only a part | That was [3234](3234-each-server-allowed-a-whole-rate.md), and refused clients within their rate |
| | Make a flood repay its burst | The burst is as large, and twenty servers would then refuse the token for 19 s |
| | Claims that tell what each server has spent | Left to try. It would narrow the burst, but calls within the rate would wait for the catalog |

For the other issues of tokens see [3235](3235-many-tokens-took-all-room.md), and for growth [3297](3297-three-bounds-that-were-tried.md).
