# One reader's look for lost logs put off another's

**Found by** a review of [3414](3414-a-busy-feed-passed-over-a-lost-log.md).

**Cause.** A busy feed's look covered one segment, but was spaced by feed. Another segment could miss its turn again and again.

**Fix.** Looks are spaced by what they cover: feed, scope and segment.

**Cost.** A look every ten seconds for each of those.

**Test.** `FeedsAndReplicasTest.theLookOfAnotherReaderDoesNotPutOffItsOwn`, with two scopes. It failed before, but at its last step, for the cause of [3530](3530-a-lost-log-expired-other-tables-feeds.md). No test has two segments.
