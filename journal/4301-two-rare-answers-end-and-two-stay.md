# Two rare wrong answers end, and two stay

All costs here are counted from the code. Each fault was played in the simulator, and the erased documents also on real processes (`by-hand/erased-documents-stay-on-their-old-disk`).

## Rivals with one stamp: fixed

[4081](4081-the-row-is-the-ballots-witness.md) tells an outbid value from the winner by its stamp, and a row that is ahead of the clocks gives both the same. Two patches then have the very same version, and with equal bodies the same row.

| option | why or why not |
| --- | --- |
| Compare the fields | Equal bodies are the usual race, as for a lock |
| Stamps that follow from the ballot | A ballot leaps by 2^38 with each epoch |
| Tag only a round that has met an unfinished ballot | A refusal in between outbids the loser, and the winner meets nothing |
| Hide the tag in a removed name | It needs no new format, but backups and the rendering would each have to pass it over |
| **Every patch has a random tag, as a turn has, and an open value lists its writes' tags** | Chosen. It also covers two clocks that agree by chance |

A patched row grows by 12 bytes for each site that has patched it, and an open value by about 9 for each write. No call or sync is added. It begins at format level 5.

## Erased documents in other nodes' `aside/`: fixed

If a group has lost every disk but an old one, all copy that disk, and each kept its folder ([4121](4121-an-old-folder-is-kept-aside.md)).

| option | why or why not |
| --- | --- |
| The old disk asks the catalog before it serves its neighbours | Every reboot would need the catalog, for each of its tables |
| A folder that is younger than the collection keeps nothing | A wrong clock would then destroy a last copy |
| Compare vectors or digests with the kept folder's | The purge comes within seconds, so the others mostly have only a part |
| **Ask the others for each document. One that is in some `aside/` needs no folder, and an older folder goes first** | Chosen. The clock only decides which node keeps the one folder |

Only a purge that is about to keep its folder pays. If the disk that brought the documents is silent just then, the oldest of the others keeps them. It cannot tell that from the disk's death, after which it may have the last copy of a write.

## A row whose ballot was lost: open

[4082](4082-lost-ballots-end-their-rows.md) lists three routes, and there is a fourth: the row's only disk is emptied, and later put back. We found no proof that this cannot be closed, and no rule that closes it.

| option | what it lacks |
| --- | --- |
| A replica ignores a turn that its own row has passed over | The row lands on the replica that lacks the rival, which then ignores nothing, and the three never agree |
| The merge drops such a turn | With another site's turn the three make a cycle. A mark for each site breaks that, but a site that has read the late row sees its version fall |
| After a loss, a patch takes a new turn and keeps the patches of its base | It would do for a table with a home, while clocks are right. The late turn is a clock's reading, and nothing bounds that |
| A late carry skips a row that the keeper has passed over | It races the rival, misses streams, and a rollback brings the row back |
| A folder records the losses that it was settled for, and one that has missed a loss passes on no turn before a round has judged it | This would close all routes but the wire, for which each transfer must name its source's record. Streams, joins, clones, carries and repairs would all change, and a returning node would need every site's ballots |

## A resumed machine whose clock shows nothing: open

It is not impossible, but it cannot be free. A and B acknowledge a write, whose messages to C are late. A is resumed from just before it. Another server now reads from A and C. Those three have the same state and get the same messages as in a run without the write and without any fault. So in runs without faults, either every read hears B too, or every write waits for C. The first is a third call for each read, and both make each request as slow as the slowest of three replicas.

Anything cheaper needs the resume to take time, which is what the clock shows today ([4101](4101-a-replica-that-may-have-been-resumed-is-asked-last.md)). A replica could stay unsure while its clock is ahead of both neighbours'. That would pass today's test, and leave the snapshot that is under a second old, so it was not built.

## A lone replica no longer waits

[4100](4100-rows-from-another-site-are-foretold.md) had a replica refuse other sites' rows for 5 s after it had lost both neighbours. `a-lone-replica-takes-a-sites-last-write` showed a write that went with its site in that time. A refusal leaves no write better off, so the replica now stores the rows as soon as both streams have ended and both notices have failed. Paused neighbours still cost the 5 s of a call.
