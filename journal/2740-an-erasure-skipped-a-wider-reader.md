# An erasure skipped a feed's wider reader

An outside test read one feed with two tokens, one of them with a prefix. After that one's ack a collecting move was erased, and the other was told `caughtUp` without a deletion and a put.

**Cause.** `FeedProgress` took the greatest position of all scopes that cover the table. A read counts only its own scope and wider ones.

**Fix.** It takes the position of the feed's own prefix, which no reader is behind. Leaving out a scope that nobody has read yet would not do: a reader that scans first and reads the feed later would miss the deletion.

**Cost.** A feed that only narrower tokens read never moves its wide position, and rightly, since those changes are still owed. It now holds up an erasure as any unread feed does, and the move names it.

**Test.** `FeedsTest.anErasureGoesByTheWidestReadersAcks`. The outside case and its control pass.
