# A resumed machine that no witness finds out

**Still open. No protocol can prevent its stale read. One could end it sooner, and that was not built.** A reader of the fix found it, and [0852](0852-what-no-witness-can-tell.md) only argued it. The replicas are A, B and C, and A is resumed from a snapshot with its memory.

## No protocol prevents it

It needs only S1 and R6: a site that is cut off, with one replica away, acknowledges writes and answers reads. A replica that is away loses what is sent to it.

1. C is away. A snapshot of A is taken. A write arrives through a server, and by S1 must be acknowledged. Before that, A and B may exchange whatever they like, for however long. Then B and that server go away, A is resumed, and C returns.
2. C is away. A is frozen with its clocks at the instant of that snapshot, and no write arrives. B and that server go away, A runs on, and C returns, all at the times of the first run.

The protocol must also acknowledge in the first run if every other process of the site is paused meanwhile, and loses its messages. So all that knows of the write is A, B and that server. The snapshot undoes the one, and the other two are silent.
All who remain have the same state in both runs, and get the same messages, so they act alike. In the second, S1 has them answer a read with the old value. So they do in the first, for as long as B is away. The snapshot's age does not enter into it.

**The option of 0852 was tried in the simulation**: a write is acknowledged only once a witness has heard a later call. With C away that witness can only be B, and ten minutes later A and C still answer without the write
(`CatchUpSimulationTest.waitingForAWitnessBeforeEachAcknowledgement…`). It would also put two round trips into each write, and a site of one node could not write in a cut.

## If every witness has lost its disk

This adds no stale read in a site of three nodes or more. B and C are witnesses of A. One that has lost its disk answers nothing until it has pulled from A, so A must be up.
If that is before A is put back, the witness hears its calls again. If it is after, B and C are both behind, and pull from the other sites too. So both have the write if any replica has, and every quorum holds one of them
(`CatchUpSimulationTest.witnessesThatHaveLostTheirDisks…`). If no replica has it, there is nothing to bring back.

What remains is a site of one node, beside a site of more than three. Its three witnesses there can lose their disks and catch up among their neighbours, while it is down.

## What could still be done

Once B is back it has the write, and no proof says that A and C must stay stale until a repair. Mostly they do not: C gets a hint, unless A was the coordinator and that hint went back with it.

| option | why it was not built |
| --- | --- |
| wait for a witness, as above | its cost to every write |
| count the writes that A sends to each peer | The resumed run counts on into its dead connections, and overtakes the peer. It would have to remember which messages it sent, and a mistake there stops honest nodes |
| B writes hints of its last seconds' writes whenever A falls silent | It misses a quick revert, and adds work at each pause of an overloaded node |
| each round of the repair also covers the site's own third replica | It needs a cursor for each replica that is away: a second repair, for a fault that no test here can make on a real machine |

`aMachineThatIsResumedIsFoundOutThoughItsSnapshotIsFromItsLastMoment` stays expected to fail. Start such a machine from its disk, and not from its memory.
