# A mover that started ran out of heap (K42)

**Found by** a trial with many tables ([2390](2390-the-figures-of-0-5-0.md)), which blamed the loading of every table. That is paced, and keeps little.

**Cause.** A mover that starts looks through every replica of its site, and again each hour. It took the whole inventories of up to 768 replicas at once, and kept each until it had been through it.

**Fix.** At most 16 whole inventories of a placement are under way, and each is dealt with page by page. A replica first has to answer a small call, so that no dead one takes a turn.
My first try had only the bound on replicas. That would not have helped below, where 12 replicas have a shard of every table.

**A run.** One site, four nodes, and 70,000 tables of 16 shards. The mover had 192 MiB, the least that the product gives out, and created them all in 13 minutes on three busy cores. It was then killed and started.

| mover | what it did |
| --- | --- |
| 5c2396e1 | `OutOfMemoryError` after 29 s |
| this one | At most 45 MB after any full collection, in three minutes |

**Still linear.** It reads every table's facts, since it cannot know which disks were lost while no mover looked. The age of agreement stands still until the first look has ended.

**Test.** `MoverWaitsTest.aMoverThatStartsHoldsOnlyAFewWholeInventories` failed before. The pages, of 4,096 shards, have no test in CI.
