# A switch onto old disks (K18)

**Found by** the simulator, long ago ([0825](0825-some-look-is-the-last.md)). An acknowledged write read as 404 if the target's disks were put back between its site's last carry and the switch.

**Cause.** Old disks need show no sign of their age, and nothing outside them remembered what the target had.

**Fix.** The catalog does, for as long as the table has another copy. A server takes a read only from terms that it knew to meet that proof *before it sent the read*, since a carry may end between a read and its check.

- Before the switch, a site records the terms from before its last carry. Only those count.
- Once no server writes to the old copy, it adds the vector. Any quorum that covers it counts, so a loss of power then needs neither a mover nor the old ring.
- If a proof is not met, a mover carries from a quorum of each earlier primary, and writes a new one.

**Options that lost,** by reasoning.

- One vector from before the switch (2548). It misses the writes that go to both copies after it: `old-disks-from-amid-the-switch`.
- Replicas that do not vote until they cover it. The carry that would mend them needs their votes, and every table of the group would wait.
- The vector in the fact. Released processes refuse a fact that they cannot read.

**Cost.** In each site a move writes two rows for each shard, and leaves two erasures for good. Each server reads them once if it uses the table, and again when a replica has joined anew. Tables with one copy pay nothing.
If two replicas of a target join anew within a switch, or one does and another is dead, its shards there wait for a mover and a quorum of the old copy. A guest's mover looks once a minute.

**A story that no longer caught its rule.** With one site, a promotion that surfaces brings its switch, whose proof now shakes hands. So `a-promotion-surfaces-under-a-paused-order` passes without `announce-any-change`. It stays, and `a-promotion-surfaces-without-its-switch`, its twin with two sites, catches the rule.

**Not covered.** Servers and movers of earlier releases neither check nor write proofs. Exports of a retired site or a deleted table are not checked, nor is any table before an upgrade from Cassandra has ended.

**Tests.** The stories `old-disks-at-the-switch`, which was expected to fail in `AssumptionsTest`, `old-disks-from-amid-the-switch` and `old-disks-beside-a-retained-copy`. The case `old-disks-after-a-switch` shows it on real processes, and fails on 5c2396e1.
