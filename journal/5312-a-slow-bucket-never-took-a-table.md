# A slow bucket never took a table

**Found by** an outside test.

**How it showed.** At 1 MB/s for each connection, a move of 20 MB stayed at 0% and downloaded its object again and again.

**Cause.** An object of 16 MB was read back in one fetch, which has only a client's patience.

**Fix.** It is read back a megabyte at a time. That move was promoted within 70 s of the cluster's start.

**Cost.** Sixteen calls in place of one. The put itself must still end within the bucket's `timeout`.

**Test.** `BadObjectsTest.anObjectIsReadBackInParts`.
