# A busy feed passed over a lost log

**Found by** an outside test of [3325](3325-a-feed-passed-over-a-lost-log.md). Beside one write a second, a consumer that waits never gets `caughtUp`. It got 200 for ever, and missed 100 changes.

**Cause.** Only a page that had caught up looked for lost logs.

**Fix.** Any other page begins that look beside it, at most every ten seconds for a feed on a server. Once it has found a loss, each page looks, and gets 410. No page with changes waits for a silent group.

**Cost.** A read of the site's catalog for each such look, and two rounds of calls to each group that the feed has not read as far as its last move.

**Test.** `FeedsAndReplicasTest.aFeedThatNeverCatchesUpLearnsOfALostLog`, which failed before.
