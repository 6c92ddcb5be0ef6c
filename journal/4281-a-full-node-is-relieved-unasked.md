# A full node is relieved unasked

**The problem.** Seven known stalls began with a replica that kept its seat on a full disk. Each had its own possible cure. One rule replaces them: from 90% on, a node's largest replicas go to disks that then stay under 85%.

**Which 90%?**

| measure | what happens |
| --- | --- |
| Decant's files, over those and the free space | Another program's files are not seen. On one shared disk with little left, the node that holds most looks full and an empty one looks roomy, so a trial cluster would shuffle its replicas for nothing |
| **The whole disk, as `df` counts it** | Nodes on one disk are equally full, so none is both over 90% and beside one under 85% |

The reserve goes the other way: it is a 32nd of what the node holds. 3% of the whole disk would stop every write of a trial on a laptop that is 98% full.
A node of an earlier release does not tell its whole disk, and would look empty on a shared one. So it relieves nobody.

**No circles.** A new node's share, or a replica that returns to its rack, could take a disk past 90% and be sent away again. Those moves now avoid such a disk, unless no disk of the ring is under 85%: else nothing could grow or drain on one shared full disk. A replica that is leaving counts as gone, or a node would lose all of its replicas while the first is copied. 200 random paper rings all come to rest, and none fills another disk.

**What it ended.** `FullNodesTest` plays five of the seven in a ring that has room. Each fails without the rule.

| stall | with a disk under 85% | without one |
| --- | --- | --- |
| A death beside a full replica that lacks a fill | ended | stays |
| A feed beside a full primary | ended | stays |
| Two damaged disks that are over half full | ended | stays |
| A promotion in a cut, from a full copy | ended | stays |
| Two full disks that reboot | ended | stays |
| A purge that frees nothing | not tested | stays on disks of a few gigabytes, where 3% is less than a compaction needs |
| A compaction of very large rows that takes the last byte | not tested | stays on disks under about 32 GB, by the same arithmetic |

I had expected the old tests to pass. They cannot: their rings have three nodes, so nothing has anywhere to go. They remain, as expected to fail. Relief also takes as long as a copy, and a stall that has begun lasts until then.

The random seeds now leave a disk 92% full after they have filled it. In seeds 1 to 45 movers relieved a node in 16 rounds, and every promise held.

**Not built.** A node that has been relieved takes no share back when it has room again. It only gets new groups and others' replicas.
