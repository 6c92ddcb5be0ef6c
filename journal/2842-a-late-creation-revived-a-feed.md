# A late try of a creation revived a deleted feed

**Found by** a review of 2583. A try that a proxy held up, with its connection open, made the feed again after its deletion. Nobody reads such a feed, and it holds up erasures.

**The cause.** Nothing in the request told it from a new creation.

**The fix.** The catalog already counts a name's creations and deletions. The client reads that generation first, and sends it with every try. A try that finds the name free at a later one gets `409 feed-deleted`.

**Not chosen.** An `Idempotency-Key` would have to be kept for good. One generation for all names needs deletions that jump above it, and a late one of those would take the next feed.

**The cost.** One more request for a creation. With a server of an earlier release the client goes without the guard.

**Tests.** `FeedsTest.aLateTryOfACreationDoesNotReviveADeletedFeed` fails without the check. `DecantClientTest` has the client's half.
