# A replica lost its disk after its site had vouched

**How it showed.** It was left open by [1131](1131-a-cancel-asked-about-the-primarys-past.md). A write that its own site had lost is on one replica of the primary, and a fill takes it to one of the mirror's.
The move is cancelled, the site vouches, the first replica loses its disk, and the purge takes the last copy.

**Cause.** A site carried from single replicas only where a node of the primary was silent. One that answered was taken to keep its disk.

**Fix.** Before a site vouches for the time since the fill, it carries from each replica of the mirror, whoever is silent **[carry-from-each-replica]**.
For one that cannot be read, or lacks its first disk, it carries from each replica of the primary to the primary's quorum. So it needs neither that node nor the destination.

That also keeps a row which a catch-up took to another site from a node that held both storages, and died. But the node that caught up may be away too.
So a site says whether it did without a node of such a ring, and if two did, the mirror is gathered **[one-site-without-a-node]**.

Most cancels need none of this, since no site has lost a write. At DROPPED a site did not know that of the others, so each now says at EXPIRED whether its primary has kept its disks.
If all do, the cancel's comparison of the sites has put every write that a fill can have read on every quorum, and no single replica is read.

To read every replica of the mirror just before the purge was rejected: no such cancel would end with one node down.

**Tests.** These stories each lose the write without their rule: `a-replica-dies-after-its-site-has-vouched`, which was the test that was expected to fail, `a-replica-dies-while-the-mirrors-is-away`, `a-catch-up-took-what-a-dead-node-had-loaded` and `two-sites-each-do-without-a-node`.
The second and third refuse any gathering. In the two stories `a-refill-forgets-the-loss…` the new carry saved the write without their rule, so their mirror is now silent during the cancel.

No case shows this carry saving a write on real nodes. By reading, `by-hand/one-replica-loads-from-one-that-dies` gathers, as its mirror's nodes are down when their disks would be noted.

**Cost.** A cancel's EXPIRED asks the primary's replicas for their disks. If some site cannot say that it has kept them, as for a table of 555dafc:

- DROPPED reads what was loaded once for each replica, and the primary beside it, within an operator's rate and hold.
- With a replica of the mirror away, or without its first disk, it also reads those shards of the primary once for each replica, however little was loaded.
- On a ring that holds both storages, the purge waits while a node of the mirror is away in each of two sites.

One site with two rings of three nodes cancelled a held move of 50 MB, once each way, on a machine with a load of over 400. With the carry, the answer took 0.2 s, DROPPED 56 s and the whole cancel 66 s.
For a table whose disks were kept, which is read no more than before, they took 1.6 s, 4 s and 20 s. The earlier code was not timed. A cancel with a node of the mirror dead ran out of time on that machine, and is shown only by stories.

**What stays.** As in [1000](1000-a-site-vouches-for-its-writes.md), a copy that arrives after the carry has passed its place is not kept by it.

**Afterwards.** An outside tester cancelled held moves on real nodes with a node dead in each storage, and with the destination dead. Scans were exact, and the first ended, in 270 to 350 s on an overloaded machine.
By reading, the ranges of a large ring's nodes were compared each with each, on the mover's one thread. They are now searched (`HashRangeTest`). Each range is still a pass of its own, which was not run with thousands of shards.
