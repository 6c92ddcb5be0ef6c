# Mixed servers refused a feed's deletion

An outside test ran one server of 0.5.0 beside a new one, and half of its `feed delete` got 400. [2583](2583-feeds-and-late-tries.md) had caused that: the client took the feed's id from the new server, and sent it to the old one.

**Fix.** If a server does not know `id`, the client deletes without it, as it did before. That costs one more call.

**Test.** `DecantClientTest.aServerThatKnowsNoIdsStillDeletesAFeed`, which failed without the fix.
