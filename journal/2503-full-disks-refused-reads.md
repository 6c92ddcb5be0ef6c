# Full disks refused reads

**Found by** an outside test, and the last three by a review of its kind.

| how it showed | cause | fix |
| --- | --- | --- |
| 503 for what was written after the first disk was full | A full replica refused a read's write-back, also if it had the row | It confirms what it has |
| 503 for every key whose write had failed | With two disks full, each write lands on the third alone, and no quorum can be given it | The read is made again without each of its replicas in turn. Any quorum has all that was acknowledged or read |
| A full node that had rebooted never voted | It refused the rows that its join needed | A replica that does not vote may use half of the reserve |
| A node stopped beside a full neighbour, which left no quorum for writes | Its report did not say so | It does, under a tag that older nodes ignore, and the stop waits |

Letting write-backs use the reserve would have been shorter, but failed writes have no end, and the reserve has.

**Cost.** A write-back that fails within a second takes up to two more reads. Beside a full neighbour a stop waits out its patience, or needs a second signal. A full node that has missed more than half its reserve still cannot join until it has room: it would vote without acknowledged writes.

**Tests.** Three in `UnequalReplicasTest`, `MachinesTest.aNodeDoesNotStopWhileANeighboursDiskIsFull`, all of which fail without the fix, and the case `full-disks-refuse-reads`.
