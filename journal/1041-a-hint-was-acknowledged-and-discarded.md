# A node that had forgotten the ring discarded hints

**How it showed.** An outside check saw an emptied node log 57 `IndexOutOfBoundsException`s ([0991](0991-the-promises-checked-after-the-fixes.md)). The fix's author found the other two ways by reading.

**Cause.** Such a node listens before it knows the ring or the schema. What Cassandra does with a hint then:

| the node knows | the hint is |
| --- | --- |
| no token | failed, with a stack trace. Its sender keeps it |
| only other nodes' tokens | **acknowledged**, and kept for those nodes alone |
| not the hint's table | **acknowledged**, and discarded |

So the exceptions did no harm, and the quiet ways lost the hint. No acknowledged write rests on one: it is on a quorum without it, the node catches up from those replicas, and the repair carries it between sites. A replica could only lag for longer.

**Fix.** Until the node has caught up, `ReadGate` drops a hint that it cannot apply, and gives no answer. The sender tries again.

**Test.** `ReadGateTest`, on Cassandra's own handler. All three ways failed before.

**Cost.** Such a hint holds up its sender's other hints for that node, at most until the node has caught up.
