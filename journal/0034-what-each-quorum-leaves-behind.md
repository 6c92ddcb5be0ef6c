# What a read at EACH_QUORUM leaves behind

**Problem.** A repair is a read at a quorum of every site, and promises that every site has the rows when it returns. Does Cassandra's read repair keep that?

By its source (`BlockingPartitionRepair`, 5.0.9), not with the default `additional_write_policy`. A repair that is not acknowledged within the usual write
latency is also sent to replicas that were not read, in any site, and their answers count. A spare replica next door answers long before the distant one that lacks the row.

| option | verdict |
| --- | --- |
| read at `ALL` | One dead node anywhere stops all repair |
| write back what was read, at `EACH_QUORUM` | Sends all data between sites in every round |
| the policy `NEVER` | Its deadline is `Long.MAX_VALUE` plus the time, which overflows |
| **a fixed 12 s, longer than any caller waits** | The spare write never counts. A local read whose replica stops between answering and being repaired is left to the server's hedge |

`decant doctor` names any other value.

**We could not make it happen.** With the default policy, two sites 500 ms apart and rows in only one, a settle still took three round trips and left
the rows in the other, four times of four: two sites have one near spare, and two answers were needed. A second attempt, with one distant replica lacking the rows,
failed to leave it lacking. So the setting rests on reading the source. The contract suite cuts the link the moment a settle returns and looks in the other site, but it passes with either policy.
