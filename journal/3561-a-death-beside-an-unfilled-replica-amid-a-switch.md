# A death beside an unfilled replica amid a switch

**Found by** a review, and left open by [3261](3261-a-death-beside-a-rejoined-replica.md). A node had missed the fill and rebooted, and a neighbour died or paused before the handshake had ended. Requests failed until the shard was copied.

**Cause.** An open proof asks for two filled replicas. Without them its check failed, where it should have said that the proof is unmet. Only that answer makes a read [ask the old copy](3290-reads-beside-an-unmet-proof.md).

**Fix.** If a quorum answers, an open proof that is not shown to be met within a second is unmet.

**Cost.** One more round of calls for each such check. Beside a paused node, each read waits that second.

**Open.** A replica that is *full* cannot second the read of a row that it lacks. The living filled one may have its only copy, from a write that failed, and rows do not say where in a log they stand. An answer could then be taken back by the other two. That was reasoned, and no fix was built. `SlowNodesTest.norWhileAFullOneLacksIt` is expected to fail.

**Tests.** The stories `a-death-beside-an-unfilled-replica-amid-a-switch` and `a-pause-…` failed before.
