# A stream that had all its files

**How it showed.** By reading, and then in `FenceGapsTest`. A catch-up's stream from a retired site was aborted, the fence was confirmed, and the stream then added its files. It was not seen on a cluster.

**Cause.** Cassandra ignores the abort of a stream that has its last file, and adds the files on another thread. The fence waited only for the pull, which had given up by then.

**Fix.** A patch sends that last step through `Arrivals`, like a write. A stream from a retired site deletes its files and fails, and the fence waits for one that is already adding them. That also covers a stream of a pull that had missed its deadline.

**Tests.** `FenceGapsTest.aStreamThatHasAllItsFiles…` and `theFenceWaitsForAStream…`, on Cassandra's own task.

**Cost.** One more patch of Cassandra.
