# Feeds, late tries and a silent mirror

A review named the first five as leads. Outside tests then showed two of those, and the last three.

| what showed | its cause | the fix | its test |
| --- | --- | --- | --- |
| A healthy feed took 25 s beside a paused ring | Calls kept one of a server's 8 turns through each timeout | A group that has failed is asked without a turn until it answers. Each call still waits for one timeout | `FeedsTest` |
| An abandoned try deleted the feed that was made anew | Nothing named the feed, or looked at the connection | Feeds have an `id`, which the client sends. A creation or deletion whose client has hung up is dropped | the case `late-deletion-takes-a-new-feed` |
| A put with a `ttl` could get a 5xx within 100 ms of its version | Only the last step waited | `Documents.failingLate` covers every step after the choice | `DocumentWritesTest` |
| A cancelled `forEachAsync` went on | It looked only between pages | It looks before each item, and cancels its call | `DecantClientTest` |
| A fresh reservation could get 410 | A server signed the last epoch that it knew, however old | After five minutes without a reading it waits for one, or fails | `DocumentWritesTest` |
| Documents came neither in a new feed nor in the scan after it | The feed began at one replica's vector, ahead of the quorum | The creation waits until a quorum covers that vector: one more call for each group | the story `a-feed-begins-at-a-replica-that-is-ahead` |
| 300 gets of 600 KB ended a server beside a silent mirror | One storage's row waited, uncounted, for the other's | `WaitingRows` bounds those at 24 MiB for gets and as much for rounds, and the rest get 429 | `DocumentWritesTest` |
| The `retry()` of a failed conditional op undid a later put | A reservation fixes only a plain write's place | The put is held back (2580), and such an op gets no retry | the case `repeated-batch-out-of-order`, for the server's half |

## Refuted

- **A feed makes no progress on a row of over 1 MiB.** `ChangeReader` comes down to one entry, and one key's row is always given. `FeedsTest` reads three of 3 MiB.
- **A round stores no ruling for a 410.** That answer says that the fate of other tries is unknown, and is exempt from their getting the same status. A try that a server with an older view applies is an ordinary round, with a ruling that later tries find first. The harm was in batches, whose later ops now get 410 too.
