# A refused write's retry undid a later one

**How it showed.** An outside tester read it in the Java client, and a scripted server showed it. A batch writes a key twice. The first reservation gets 404, and the second is granted, as the table has just come to be.
The first write still had a `retry()`. Sent, that would be reserved above the second, and undo it. `doc import` repeats no such refusal, and was safe.

**Cause.** Only a 429 or a 5xx holds back the later writes of a key.

**Fix.** A write without a reservation has no `retry()` if a later put or delete of its key in the batch was stored, or may yet be.
Those are not held back: a write that is refused for good, as for another table's id, would keep them from ever being sent.

**Tests.** `DecantClientTest.aRefusedWriteHasNoRetry…`, within a request and across two. Both failed before.

**Cost.** None.
