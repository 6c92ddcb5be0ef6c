# A batch's later stage could write below its failed write

**How it showed.** An outside tester found it by reading. The Java client sends `[put k, get k, put k]` in two stages ([0740](0740-a-batch-wrote-below-its-own-get.md)).
If the first put fails and lands late, or is sent again, it wins over the second wherever its reservation is the greater, as from a clock that is ahead.

**Cause.** Reservations rise in order only within one request ([0932](0932-a-batchs-failed-write-landed-above-a-later-op.md)).

**Fix.** After a write that got 429 or a 5xx, a later stage sends no write of that key that would need a reservation. It gets 503, and itself as its `retry`. An invalid op still fails alone.

**Test.** `DecantClientTest.aWriteIsNotSentAfterAnEarlierStagesWrite…`. It failed without the fix.

**Cost.** Such a write fails where it mostly would have been right.
