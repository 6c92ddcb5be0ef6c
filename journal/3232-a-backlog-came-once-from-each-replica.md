# A backlog came once from each replica

**Found by** an outside test ([3041](3041-storms-that-reached-no-verdict.md)): two feeds gave 360,000 changes of 62,000 keys.

**Cause.** That is three times for each feed. Each replica has its own log, and a feed learnt what its place in one meant for the others only at that log's end. With a backlog, every power cut or answer slower than 400 ms sent it to another replica, where it began at its last catching up.

| option | why not |
| --- | --- |
| Keep to one replica | A dead one still costs the whole backlog, and a hung one 400 ms for each page |
| **Put the replica's vector into its log now and then** | Built |

**Fix.** A reader that has passed such a *milestone*, and has read the replica's other logs as far, adopts it. Logs are read oldest first for that.

**Cost.** One milestone for every 32 entries and log of the vector, so about a hundredth of a log's bytes, which its cap does not count. One more seek for each unread log in a page. Earlier releases skip the field, and their entries have none. A change of replicas still repeats what lies beyond the last milestone.

**Test.** `FeedsAndReplicasTest.aBacklogIsNotReadAnewAtEachReplica` got 5,300 changes of 3,000 keys before.

**`caughtUp` on every empty page** escaped the storms, since a call that finds nothing has nearly always caught up. Two tests in `FeedsTest` now make the empty pages that have not.
