# Lost ballots gave a second winner

**Found by** the simulator (1900, K16), and then written into the guarantees. After two lost disks, a repeated patch was applied again, and a value that had lost won too.

**The cause.** A ballot group has no other site to catch up from, and voted as though what it lacked had never been.

**The fix** uses the rule for closed epochs. A replica that joins beside signs of two lost disks logs that, and the group then grants nothing. The next proposer, or the site's mover, moves the site on to a later epoch,
and closes all earlier ones in that group, unfinished. So no earlier value is inherited, and earlier reservations get 410. A round that has taken over a second looks, before and after it writes its row, whether that has happened, and the group stays shut for two.

**Not chosen.** Telling old reservations from new ones by their timestamps would rest on clocks. Refusing until the epoch ends would stop conditions for ten minutes. Doing this after every loss of power would drop values that a quorum has chosen.

**What failed.** The first build took a new cluster's empty disks for a loss, and a slow round took any closed epoch for one. An older story showed both.

**The cost.** One look at each ballot group in each of a mover's sweeps, one read of the counts every 2 s by a server that gives reservations, and two reads in a slow round. After a loss, a server's first reservation can get 410.

**Open.** Two *old* disks can leave no sign, so the simulator still excuses a ballot group that had one put back, and no other. `AssumptionsTest` shows it. And a row that was already on its way to the table can land after a rival's, though its writer gets a 5xx.

**Tests.** The stories `a-patch-is-repeated-after-its-ballots-were-lost` and `a-losing-value-outlives-the-winners-disks` both answered `ok` before. None pins the slow round's look.
