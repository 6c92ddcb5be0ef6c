# A lost log expired the feeds of other tables

**Found by** a review of [3325](3325-a-feed-passed-over-a-lost-log.md).

**Cause.** The record of how far a group had logged named no table.

**Fix.** A move off the site's own groups records a departure too, as one off other sites' groups does. A feed that finds a group short of its record expires only if a table of its scope has left with more than the feed can still read. The simulator's `FeedExpiry` now excuses only that.

**Cost,** not measured. One more row in the site's catalog for each move and source group, which stays for good. After a loss, each look of a feed that goes on asks the group and reads its departures.

**What is left.** Rows that 46c04512 wrote name no table, and still count for all.

**Test.** `FeedsAndReplicasTest.aLostLogExpiresNoFeedOfOtherTables`, which failed before.
