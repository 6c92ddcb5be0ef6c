# A batch wrote below its own get

**How it showed.** In a review of [0640](0640-all-tries-of-a-write-have-one-version.md). The Java client reserved all of a batch's writes before it sent any op. In a batch that gets a key
and then puts it, the get could find a version that another client had written in between, and the put went below that. It was acknowledged and never read, although ops on one key apply in order.
On real processes, beside three other writers of the key, that happened in 29 of 200 batches, and now in none.
For the same reason the client threw an exception for a batch that restores a key and then writes it, which used to work.

**Cause.** A write begins with its reservation, and that came before the ops that the write was to follow.

**Fix.** The client sends a batch in stages. A write that follows a get or restore of its key goes in the next stage, and is reserved only then. Ops on other keys do not wait for it.
If a later stage fails, the call ends as unanswered, as something may have been stored.

**Tests.** `DecantClientTest.aWriteIsReservedOnlyAfterTheGets…` and `aBatchIsNotRefusedOnceAPartOfItIsStored`.
At first a client that makes only one attempt skipped the stages, though it too reserves beside a retried op. [0770](0770-a-review-of-the-changed-tests.md) found that, and `aWriteBesideARetriedOp…` shows it.

**Cost.** Two more requests for each time that one key goes from a get to a write. Other batches are sent as before.
