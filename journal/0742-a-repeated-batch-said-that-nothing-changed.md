# A repeated batch said that nothing changed

**How it showed.** In a review of the client's retries. A batch's first try went unanswered, and in the second a write got a 4xx, such as `429` for an op that came too late.
The client passed that on, which promises that nothing changed, although the first try may have stored the write. 555dafc did the same.

**Cause.** The client kept that promise for a whole call, but not for a batch's ops.

**Fix.** After a try that may have taken effect, a refused write of a batch gives `503`, with the refusal in its detail. Its `retry()` is the same write.

**Test.** `DecantClientTest.aWriteIsNotRefusedInABatchWhoseEarlierTryMayHaveStoredIt`.

**Cost.** None.
