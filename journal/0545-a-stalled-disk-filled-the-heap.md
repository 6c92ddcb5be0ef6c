# A stalled disk filled the heap

**How it showed.** Case `stalled-disk-ends-node`: under large writes, a node whose disk stood still for some seconds ended with `OutOfMemoryError`.

**Cause.** A client's request ends once two other replicas have answered, and Cassandra's limit on the bytes in flight then no longer counts it. The coordinator still held the write for its own replica, in a queue that was bounded only by count, at 65,536.

**Fix.** `StageExecutor` counts the bytes of those writes, running or queued. Past a 32nd of the heap the coordinator applies its write in place. The request then stays in flight, Cassandra's limit stops the reading of more, and servers turn to the other nodes.
This holds for a disk that is only slow, which [the watchdog](0544-a-stalled-disk-stalled-its-site.md) leaves alone.

**Tests.** The case, in `lab/src/test/cases`: clients wrote 240 MB while the disk stood, and the node served again. `StageExecutorTest.aCoordinatorWritesInPlace…`.

**Cost.** A coordinator whose own replica is that far behind syncs before it sends to the others.
