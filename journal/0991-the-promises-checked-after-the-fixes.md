# The promises, checked after the fixes

A check from outside the project, that of [0990](0990-the-promises-checked-on-four-sites.md), was repeated on later commits by someone who wrote none of the fixes.
**It found no broken promise.** One run failed by a fault of the check's own, described below. Each run had a new seed, none was repeated, and none is left out here.

| commit | seed | sites × nodes, rings | faults | minutes of faults | requests | of which failed | moves | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 354de141 | 9207 | 2 × 3, one, TLS | four stalled disks, strangers, power, old disks, cuts, retries | 2.5 | 12,948 | 2,324 | 41 | **failed**; ok by the mended check |
| 354de141 | 9208 | 2 × 1, three, TLS, lease of 90 s | a held mirror loses its disks in both sites in turn, twice; a site's ring on old disks | 6 | 25,640 | 1,950 | 509 | ok |
| b209de59 | 9209 | 2 × 3, one, lease of 90 s | a server sleeps while its site's catalog goes back to old disks, twice | 4 | 12,137 | 2,538 | 108 | ok |
| f7bb56a2 | 9210 | 2 × 3, one | a held mirror and the catalog lose their disks in both sites in turn, twice | 3.5 | 18,650 | 3,384 | 285 | ok |
| f56e1793 | 9211 | 3 × 3, one | drawn from all | 3.5 | 74,613 | 17,986 | 212 | ok |
| 59e6a7fc | 9212 | 2 × 3, three | drawn from all | 3.5 | 64,507 | 1,265 | 328 | ok |
| 59e6a7fc | 9213 | 2 × 5, one | drawn from all but power and stalls | 2.5 | 50,600 | 2,360 | 337 | ok |
| 59e6a7fc | 9214 | 2 × 3, one, CQL only | likewise | 2 | 49,489 | 1,272 | 330 | ok |

*Moves* are counted as in 0990. The last four runs ended with a retirement that left moves half done, under more faults. The machine was shared, so no limit on time was judged.

## The run that failed

9207 reported one key as lost in one table, and as a phantom in the next table of that name. A `decant doc put` began at 97.0 s, while a server was paused. The table was deleted at 98.5 s, and made again at 100.9 s.
The put was acknowledged at 108.9 s, with a version from 108.7 s, and was in the new table alone. That is right: the command names no id, and [a name means whichever table has it when a call arrives](../docs/api.md).
The check had booked the put to the table that had the name when the command began.

It now books such a put to a later table only if that was being made before the put ended, and has shown the document. The same record, judged again, is ok.
Four altered copies of the record each still fail: the document in neither table, in both, lost from the new one later, and acknowledged before the new one was made. Nobody else has reviewed that change.

## Seen, and no violation

- In 9211 one site had a node paused for 174 s, beside one that had lost its power. Meanwhile each of the other two sites had two nodes come back unproven or damaged. They waited for the paused node, as storage.md (`docs/storage.md` at 8daf97dd) says they must,
  so all three sites were short of a quorum at once, for over two minutes. All had caught up 18 s after it woke. That is what the rule for two unproven replicas costs.
- In 9212 hints reached an emptied node before it knew any token, and Cassandra logged 57 `IndexOutOfBoundsException`s in that moment. The node then caught up.

## Not checked

- Three sites on 59e6a7fc, and four sites on any of these commits. Commits after it.
- The runs were short, and each drew only some of the kinds of fault. On the last two commits no fault took two or more disks of a replica set at once: 9214 drew one, but its time ended before the disks were taken.
- A full disk, XFS, an upgrade, builders, stock Cassandra, two retirements, and the promises that [0690](0690-the-promises-checked-again.md) lists as left to the project's own tests. The README's known issues were not aimed at.
