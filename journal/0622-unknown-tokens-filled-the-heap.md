# Unknown tokens filled the heap

**How it showed.** `stranger-ends-server-while-catalog-is-slow`: while the catalog paused for 3 s, requests with made-up tokens ended the server.

**Cause.** Each waited on one shared future for the next read of the tokens. When its connection closed its head no longer counted, but that future still held it.

**Fix.** Each waits on a future of its own, in a set that it leaves when its connection closes. So those that wait are open connections, whose number and heads are bounded.
A limit on their number would have let strangers shut out a token that was issued just now.

**Test.** `StrangersAndTokensTest.aStrangerWhoseConnectionIsClosedIsForgotten…`. **Cost.** None.
