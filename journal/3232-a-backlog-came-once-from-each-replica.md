# A backlog came once from each replica

**Found by** an outside test ([3041](3041-storms-that-reached-no-verdict.md)): two feeds gave 360,000 changes of 62,000 keys.

**Causes.** That is three times for each feed. Twice comes from moves: a key that is written during one is in the logs of both copies, as the API allows. I first blamed all of it on the other cause. Each replica has its own log, and a feed learnt what its place in one meant for the others only at that log's end. With a backlog, every power cut or answer slower than 400 ms sent it to another replica, where it began at its last catching up.

| option | why not |
| --- | --- |
| Keep to one replica | A dead one still costs the whole backlog, and a hung one 400 ms for each page |
| **Put the replica's vector into its log now and then** | Built |

**Fix.** A reader that has passed such a *milestone*, and has read the replica's other logs as far, adopts it. Logs are read oldest first for that.

**Cost.** One milestone for every 32 entries and log of the vector, so about a hundredth of a log's bytes, which its cap does not count. One more seek for each unread log in a page. Earlier releases skip the field, and their entries have none. A change of replicas still repeats what lies beyond the last milestone.

**Test.** `FeedsAndReplicasTest.aBacklogIsNotReadAnewAtEachReplica` got 5,300 changes of 3,000 keys before.

**It is the smaller part.** The full storm passed once on the old code with 262,905 changes, and twice on the new with 257,845 and 269,217. The last run logged each change. Its feeds had 64,830 and 64,188 states, which were 136,847 and 136,115 by copy. Changes of replica added 2,066 and 5,342. So the old code's run cannot have changed replicas much either, and that the 360,000 did is inferred.

**Open.** On crowded cores another run, with 261,000 changes, missed the 120 s by 2 s. Hiding a mirror's entries from feeds was not tried: see the second option of [3233](3233-an-unlogged-write-back.md).

**`caughtUp` on every empty page** escaped the storms, since a call that finds nothing has nearly always caught up. Two tests in `FeedsTest` now make the empty pages that have not.
