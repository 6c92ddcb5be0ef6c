# A repeated get found a later op

**How it showed.** In a review of [0740](0740-a-batch-wrote-below-its-own-get.md) and its addendum. The Java client sent a get in one request with a later restore of its key, or with a later write that had a reservation already.
If the first try stored that and went unanswered, the second try's get found it, although ops on one key apply in order.

**Cause.** Stages kept a write's reservation from coming too early, but not a get's repeat from coming too late.

**Fix.** Any write that follows a get of its key goes in the next stage.

**Test.** `DecantClientTest.aGetIsNeverRepeatedAfterALaterWriteOfItsBatchWasSent`.

**Cost.** One more request for such a batch.

**What held, by reading.** The addendum: a client that makes one attempt reserves only beside a retried op, and then uses stages. A stage without such an op goes plainly and once.
A later stage that fails ends the call as unanswered. The TypeScript sample never retries, and now says so; `client/typescript/check` passes.
