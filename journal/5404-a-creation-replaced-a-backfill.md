# A creation replaced a document that had just been read

**Found by** a review, and shown by an outside test. The guarantees had it as an exception.

**How it showed.** A backfill raced a put with `If-None-Match: *`. Both were told that they had created the key, and a get showed the backfill before the put replaced it.

**The cause.** A backfill took no ballot, so it could land between a round's read and its write.

**The fix.** It takes a round once its site has had a condition for the table ([5400](5400-an-earlier-write-never-erases-a-later-one.md)), at that cost. An import into a table without conditions pays nothing. The outside test now finds none in 4,000 races.

**The test** is the story `a-backfill-races-a-creation`.
