# The last checks began a moment too soon

**Found by** the simulator: seed 215 on 3837bcdf ([2713](2713-two-reads-that-still-fail.md)).

**The cause.** A site had lost all disks of its catalog. `give-up` named a machine as the spare that had been removed before, which neither its empty disk nor the shut catalog could tell. It joined, and stopped voting as soon as the catalog could be read. The group then had one voter for three seconds, until the third replica had waited out its leases, and came right by itself.

The checker waits for the nodes before its first read, and waits for no third replica beside two voters and a node that is out. By the times, it looked just as the machine heard of its removal, and counted it as both.

**The fix** is in the checker. A removed node's vote no longer counts there, so the other two must vote. Nothing has become laxer.

**No test** shows it: the moment lasts less than one call.
