# Held-back ops stalled a batch

**Found by** an outside test, after 2580 and 2583. After a pause of 8 s, a batch of 600 patches of one key answered in 66 s.

**The cause.** Each held-back op waited its own 100 ms before its 503, one after another.

**The fix.** Their wait counts from the start of the batch, which is later than all of its reservations. Dropping the wait would not do: an earlier try may have sent a reserved put.

**The cost.** None.

**The test** is in `DocumentWritesTest`, and took a simulated minute while each op had its own wait. It pins the shared wait, not the executor's use of it.
