# A cancel waited for its policy's window

**Found by** an outside test. With the destination dead, the table failed its requests until the window opened again.

**Cause.** A batch's cancel has the batch's author, and the window went by the author alone.

**Fix.** Only moves wait for a window.

**Test.** `PolicyTest.aCancelWaitsForNoWindow`.
