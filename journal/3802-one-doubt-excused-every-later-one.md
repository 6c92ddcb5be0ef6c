# One doubted row excused every later one

**Found by** a review of [3708](3708-two-checks-of-the-simulator-and-the-last-runs.md).

**Cause.** The check of 3621 was wrong to want a voucher from a replica that had itself doubted the row. But its replacement ignored every purge after the first doubt on any node.

**Fix.** It ignores a shard's purges only from the first one whose replica had saved that row. The rule is the reviewer's. The same review brought back the old bound of a second flood in `TokenSharesTest`, as expected to fail.

**Cost.** None.

**Test.** The story `an-erasure-waits-for-doubted-documents` and the seeds pass under it. None fails under the laxer check alone.
