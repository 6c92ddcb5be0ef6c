# A resent batch applied its writes out of order

**How it showed.** An outside tester of [1261](1261-a-later-stage-wrote-below-a-failed-write.md) found it, in the case `resent-batch-applies-out-of-order`. Storage stalled during `[put k 1, put k 2]`, so that the first got no reservation and the second's write failed. The Java client's caller sent both again, both got 200, and the key had 1.

**Cause.** The second kept its reservation, and the first then got a greater one.

**Fix.** After a reservation has got 429 or a 5xx, no later write of that key is sent with one from the same request. It gets 503, and itself as its `retry`.

**Test.** `DecantClientTest.aWriteIsNotSentAfterAnEarlierOneOfItsKeyGotNoReservation`, which failed before. The case now says ok.

**Cost.** Such a write fails where it would have been stored.
