# A failed write enters its key's ballot

**The problem.** A plain put that failed could lie on one replica, or on the wire. A later patch built on the older document and was acknowledged, and the put replaced it when it landed. One ordinary fault was enough. A review found it (2584), and the simulator showed it.

**The wrong guess.** 2846 argued that a quorum must know of each plain write before its row leaves, and so charged every write for a ballot. But a write that succeeds is on a quorum anyway, and a write that is still under way may take effect at any time. Only the failure needs the ballot, and it needs it before the client is told. Ballots lie in other groups than the one that failed.

| option | cost | what it leaves |
| --- | --- | --- |
| Every plain write is a round (2846) | Measured there: a third of the writes a second, and no scaling with nodes | Nothing |
| A failed write is left in the ballot, by a prepare and an accept that do not touch the table | Argued: nothing for a write that succeeds, or for a move. Two syncs for one that fails | The failures whose ballot fails too |

The second was built. Its client gets `503 write-pending`. The value has the format that it had, so servers of 0.6.0 inherit it too.

**It must not feed an overload.** Writes fail in crowds, and the ballots may lie on the same nodes. So a server spends at most 8 MiB on them in four seconds, counting 8 KiB more for each, and never queues one. It waits a second for a ballot, and begins no other while that one is overdue. A full group fails writes for as long as it is full while reservations go on, so its failures get no ballot.

**It lands soon.** At first only the key's next round, or the closing of the epoch, stored such a row. A write would then surely land, but up to half an hour after its failure. So the server gives these keys a round, one at a time, and rests for 1 to 8 s after one that fails.

**What cannot be closed.** A server that has sent the row, and then reaches nobody, cannot tell the next round. It can stay silent or say `503 unavailable`, and both mean that the write is still under way. To the other servers that run equals one without the write, in which they must take the patch. And if the row has reached another site, it equals that site's own plain write, which beats the patch. Only a ballot before every row tells them apart. Such a history is linearizable: the put takes effect after the patch. `AssumptionsTest` asserts it. That is the usual case if the two nodes that failed the write also hold its ballot, as on a ring of three that has the catalog too. A pending write is also only as safe as the two disks that have its ballot.

**Tests.** The story `a-failed-put-lands-after-a-patch` breaks a promise without the rule. `RoundHistory` holds every pending write to it, in the simulator and on real clusters. `DocumentWritesTest` pins the bounds.
