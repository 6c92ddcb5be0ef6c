# A batch's failed write landed above a later op

**How it showed.** By reading, in the review [0939](0939-attacking-the-fixes-for-writes.md). A batch has two plain writes of one key. The first gets a 5xx and lands late, and the second succeeds.
If the key's version was ahead of the server's clock, both got the next timestamp, and in half of such batches the first won, although ops on one key apply in order.

**Cause.** A batch remembered the timestamps of its reservations, but not those of its writes.

**Fix.** It remembers both, and each plain write goes above them.

**Test.** `DocumentWritesTest.aBatchsWriteGoesAboveAnEarlierOneThatHasYetToLand`.

**Cost.** None.
