# An unlogged write-back for an unfilled replica

**Found by** an outside test ([3013](3013-reads-beside-an-unfilled-replica.md)). Reads beside a replica that lacked a fill made feeds report unchanged keys, as their write-backs were logged.

| option | why not |
| --- | --- |
| No write-back for a fill's rows | Two fills may differ in a late row. The replica could copy the other one, and a read would go back |
| Entries that feeds pass over | A copy may bring a client's write before its entry does. That entry would then find the row logged, and no feed would get it |
| **Give the row as the copy would, unlogged** | Built |

**Fix.** The coordinator asks the filled replica which of the rows only a fill has brought, and gives those to the other without entries. The filled one names them only if it has seen a neighbour with the same lineage. Otherwise no log and no lineage would lead a join to the row. All other rows, and all failures, take the usual write-back.

**Cost.** One more call in such a read. A node of an earlier release refuses it, and the rows are logged as before.

**Open.** What a replica has seen of its neighbour is in memory. If it restarts while that one is dead, reads are reported again. `FeedsAndReplicasTest.norAreTheyIfTheFilledOneHasRestarted` is expected to fail.

**Test.** `readsBesideAnUnfilledReplicaAreNoChanges` there failed before.
