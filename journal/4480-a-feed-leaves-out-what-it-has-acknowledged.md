# A feed leaves out only what it has acknowledged

**The problem.** Both copies of a moving table log each write, and a rollback logs every key since its move again. Feeds reported all of that twice ([3536](3536-where-a-backlogs-time-goes.md), [3891](3891-a-rollback-floods-a-feed.md)).

| option | why or why not |
| --- | --- |
| Read only the primary's log, from a vector that a mover records after a carry back | That record comes at the switch, and a feed that keeps up has read the flood by then. It adds a carry to every move, and cannot be made beside a dead source |
| Pass over a mirror's entries while the view says that it is one | The change then rests on a log that has yet to be read, and may be lost. In a rollback each copy's entries could be passed over for the other's |
| Mark carried and mirrored entries as they are written | The mark travels to sites whose source may never get the write |
| **Ask the other copy whether the feed has acknowledged the same write there** | Chosen: `Repeats`, `TwinFinder`. It rests only on the past, so nothing can be lost later, and no mover takes part |

None but the last was built.

That rule alone leaves the usual case, in which two segments read both entries before either acknowledges. So the entry of the latest order's target waits for its twin's ack, by the means that an unreadable table already had. It waits two minutes at most, since the other segment may have no reader.

**Three things that "acknowledged" did not mean,** all found by reading:

- A feed passes a sealed shard's echoes without their rows. So a copy that has expired is not asked, by facts that are read after the positions.
- It passes a row from below a collection's floor that it may not add to the table. Such rows are always reported.
- It begins beyond all earlier entries. So only writes with later versions than its creation are left out. That compares two clocks. If they are wrong, it repeats a change, or misses a write from before its creation that was still on its way out of a retained copy.

The stories `a-feed-passes-the-echo-of-a-late-row` and `a-feed-begins-between-a-late-row-and-its-carry` lose a change without the first and the last. No test plays the second.

**A busy key** always has a later entry, so its row says nothing. The replica then looks for the twin in the last 4,096 positions before the feed's.

**What still comes twice.** A write whose source is purged before the feed has passed both entries, as with `retain=0s`. And the writes of a feed that is over two minutes and 4,096 entries of a shard behind in both copies. `FeedRepeatsTest` has eight segments and a busy key through a move and its rollback, and no write comes twice.

**On real processes** four segments followed 400 requests a second through three batches of 24 moves, each retained for 15 s. All shared three busy cores, where the slowest requests took over a second.

| | changes | of those, repeats |
| --- | --- | --- |
| Without the rule, one run | 8,392 | 1,723 |
| With it, two runs | 6,971; 7,140 | 85; 92 |

So it is a twentieth, and not none. I did not trace the rest. An answer about twins that takes over a second is given up, and two entries of a busy key may both show its latest state. I had blamed twins that were still on their way to the replica that is asked. A test showed that race, and entries now wait two seconds for it, but the count did not fall.

**The cost.** A page with entries of a moving table takes up to four more reads of the catalog, and a call for each other shard. Other tables take none. It was not timed.

## Empty polls

| calls from the server, in a ring of 24 nodes and 64 groups | before | now |
| --- | --- | --- |
| One poll | 384 | 61 |
| A poll that waits for 20 s beside other tables' writes | 3,988 | 278 |

These are the simulator's counts (`EmptyPollsTest`), without the catalog's. The requests to one node share a call, one read of a quorum makes sure where it took five calls, and a watch is woken only by the feed's own tables.

Every group is still asked, though not by a call of its own. To ask only the groups that hold the feed's tables would need a list of those that is never late, through creations and moves. And the positions in the other groups would fall behind their logs. So a poll of 1,125 nodes takes about 2,300 calls, where it took 18,000 (calculated).

## Seven days of log

The cap's comment counted 60 bytes an entry. But an entry with a sync to itself counts 188, with a key of 20 bytes, and that is the usual one among many shards. So 64 GiB hold seven days of 600 writes a second, and not of 1,900. The customer's peak is 530 for each of 750 groups, and so 133 for each of the 3,000 that its disks now get. That fits 4.5 times, or 1.3 times with keys of 470 bytes. A single shard that takes over 1,800 writes a second for days still ends a feed early, unless it is split.
