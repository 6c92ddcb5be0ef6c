# Noting each version in the catalog

A second attempt at what [0922](0922-a-hang-up-that-was-not-seen.md) and [0933](0933-noting-a-version-before-its-row.md) left: a row is on its way when its call fails or is given up, and its version is above that of a later write. **It stays open.**

## Does it break a promise?

Not one of the API's. That says that a write with a 5xx or no answer "may take effect, now or later", and that a version is above those that were *acknowledged or read* before the write began. The earlier try was neither.
Its history is that of one slow write, which takes effect once, after the other, and every read is right. That holds for any clocks and any number of retries, since each plain try is a write of its own.
It is still X14, which is narrower than a client would like, and a wrong clock widens it from a moment to as long as the clock is ahead.

0933 said that no client could rely on a fix, as a try may also be held up before it reaches its server. That is true only of a try with no answer. One that got a 5xx has reached its server, so for that one a fix would add a promise.

## No cheap fix is right

Let A choose a version, and B begin afterwards, before A's row has arrived anywhere. B must go above A.

| option | why it is not right |
| --- | --- |
| A durable ceiling for each server, good for many writes | B must go above A's ceiling and stay below its own. A next write of A's server must then go above B's ceiling. So servers that take turns raise it for every write. And one key with a great version would lift all of the site's, over every other site's writes |
| Pay only where a clock is seen to be ahead, or use the site's time | A server knows another's clock only to within a heartbeat's age, and their rates may differ by a tenth. Inside that the case remains. It also needs no fast clock: two tries that count up from a key's version tie, on one server too. `norDoesOneOfTheSameServer` now shows that |
| Wait until every clock has passed the version | Every write would wait for that uncertainty, and one that counts up might wait for years |
| Replicas remember the version that each read proposes | It is free, but only memory, so a restart loses it. A move does not carry it, and stock Cassandra cannot keep it |

Those were reasoned, not built. What is left is that each write stores something, for its key, that B will read.

## The attempt

0933 stored that beside the row, for ever, in a new format. This one stored it in the site's catalog: a write read the key's note and went above it, wrote its own version there before the look at its connection, and erased that once the row was stored.
No format changed, and moves had nothing to carry. The commit is "Try noting each write's version in the site's catalog", and the next one takes it out.

Both tests that are expected to fail then passed. But it made a worse bug: **every write needed the catalog.** With the catalog's ring away for a moment, a put failed though its server's lease held (`aWriteNeedsNoCatalogWhileItsLeaseHolds`, which stays).
And the catalog, on which every lease rests, took more of the load than the ring of the documents. These are seconds of CPU for 20,000 puts in batches of 100, in the second of two rounds, with one node in each ring:

| | the documents' node | the catalog's node | the server | elapsed |
| --- | --- | --- | --- | --- |
| without | 5.8 | 2.4 | 2.5 | 30.5 |
| with the notes | 4.4 | 14.1 | 3.2 | 32.8 |

The machine was overloaded, so the elapsed times say little. A catalog is sized for leases and moves, so a large import could cost a site all its leases. That was not run. A catalog that loses its site's partitions would also lose the notes.

**Tests changed.** `aPlainTryThatWasHeldUpBehindAFastClock…` now holds the row up between its server and storage. It used to sleep before the store, where a fix would not have run yet.
`nodesTellApartTwoTexts…` rested on two restores both reading before either wrote, and a shift of the simulator's timing showed that. It now holds both up, and asserts the same.
