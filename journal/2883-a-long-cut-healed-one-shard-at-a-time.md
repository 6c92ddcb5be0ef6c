# A long cut healed one shard at a time

**Found by** an outside test. After a cut that had taken a log past its cap, 6 of 2,000 small tables a second reached the other site, and the group's moves waited for the last.

**Cause.** Each shard's comparison had two round trips to itself, however small it was.

**Fix.** Up to 128 shards share one page's worth of heads, and one fetch of what is lacking. Each further page of a shard is four times larger, so a large one soon has whole pages. Simply comparing 128 at once would have held 128 pages of heads, and four times as many of rows.

**Cost.** Two new fields, which 0.6.0 skips. A sender of that release says nothing of the bound, and is asked for one shard at a time.

**Test.** `FollowingTest.manySmallShardsShareTheRoundTripsOfTheirComparisons`, which fails without the fix. In the case that showed it, all 2,000 documents were there at the first look, after 11 s.
