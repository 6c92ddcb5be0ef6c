# A short write to a stock node's SSTable

**Open.**

**How it showed.** [1365](1365-a-short-write-on-stock-nodes.md) named it. In the case `by-hand/a-short-write-on-stock-nodes`, which is expected to fail, a preloaded library cuts one write of a flush in half, as a disk does that is full for a moment.
The flush of the ring's only node succeeded. After a restart 9 of 50 documents got 503, with exceptions in the node's reads. No answer was wrong. It was run once, and not with three replicas or a disk that really fills up.

**Cause.** That of [0548](0548-a-short-write-was-taken-for-a-whole-one.md): Cassandra's writers drop the count that a write returns.

**Why it stays.** The fault is in a process that Decant does not run, and no setting changes it. Decant's own nodes are patched. Replicas hold the same rows and fill up together, so keep room on their disks.
