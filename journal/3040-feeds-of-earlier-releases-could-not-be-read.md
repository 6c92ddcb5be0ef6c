# Feeds of earlier releases could not be read

**Found by** `a-storm-of-two-releases`, the first time that it began on 7a7b6a39. It failed with "a feed misses no change".

**How it showed.** Each new server answered 503 to every page and ack of a feed that an old server had made: "FeedPosition lacks its field detour". Once the last old server had gone, the feed would have been dead.

**Cause.** fad69d77, which was never released, added a hint whose type has no value for its absence. The codec takes such a field for a required one.

**Fix.** The field is optional, so a position without a detour has the bytes that it had before.

**Cost.** None.

**Test.** `FormatsTest.everyHintMayBeAbsent` holds every tagged record to that. It failed without the fix, and named this field alone.
