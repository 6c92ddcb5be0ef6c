# A rollback over two moves stalls an erasure

**Found by** an outside test, with no fault. A table moves from A to B to C, and is rolled back to A. Documents are deleted, C expires, and a collection begins before its purge. The nodes save the deleted documents in `doubted/`, and the erasure waits for an operator.

**Cause,** by reading. C was filled from B, which is not in A's lineage. `DoubtedRows.beyond` takes that for a lost fill, and doubts every row. An expired copy is given no markers, so it still has the documents.

No fix was tried. `by-hand/a-rollback-over-two-moves-stalls-erasures` is expected to fail.

[3591](3591-a-rollback-put-a-fill-in-doubt.md) has fixed it since.
