# Expiry loaded large documents without a bound

**Found by** a review.

**How it showed.** By reading: a mover ran 256 rounds at once, each of which loads its row, so documents of 1 MiB could fill its heap.

**Cause.** The bound counted rounds.

**Fix.** A replica gives each due key's size. The mover runs 256 rounds on rows of up to 16 KiB, 16 on those up to 256 KiB, and two on the rest. A row that is replaced in between still counts as it was.

**Cost.** One more read for each due key. Large documents expire more slowly, and so do all that a node of 0.5.0 names.

**Test.** `MoverChoresTest.onlyAFewLargeDocumentsExpireAtOnce`.
