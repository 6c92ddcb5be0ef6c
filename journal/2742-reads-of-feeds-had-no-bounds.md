# Reads of feeds waited, and were kept, without a bound

An outside test sent 1,000 reads of a feed of large documents. Another token's read of a tiny feed then took 43 s.

**Cause.** A server's 8 turns had one line, with no deadline and no shares.

**Fix.** `FeedTurns` gives a token at most 6, and a free one to the token that has the fewest. A read that gets none within a second, or its `wait`, gets 429. In the same case the other token's read took 9 ms, and 971 of the 1,000 were refused.

**Cost.** A lone token has 6 turns in place of 8, and must send refused reads again. Its reads of other feeds share those turns.

**Test.** `FeedsTest.oneReaderTakesNotAllTurnsAndThoseWithoutOneAreRefusedInASecond`.

Another outside test found that unread answers to a feed's `POST` took no room, as only those to a `GET` counted. 3837bcdf had mended that. `HttpListenerTest.anUnreadAnswerToAPostThatOnlyReadsTakesRoom` now shows it.
