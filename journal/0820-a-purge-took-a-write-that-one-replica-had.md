# A purge took a write that only one replica had

**How it showed.** A site acknowledged a write, which reached one replica of another site, and was then retired. Every carry read at quorum and passed that replica by, and the purge erased the last copy.
The simulator's check read at quorum too ([0502](0502-nobody-did-a-retired-sites-part.md)). It now counts every replica and every storage.

**Cause.** A carry counts on each site for the writes that it acknowledged, since those are on its quorum. Nobody stands in for a retired site's.

**Fix.** Once a site is retired, the first site to purge *gathers* each storage before its last carry: it reads all of it at every replica of every remaining site, whose read repair gives all what any has.
That is after the fence, and it covers a retirement that comes after the confirmations of DROPPED. While a replica is away the purge waits and says so. Later moves of the table go on.

With no site retired there is no gathering. An acknowledged write is then on its own site's quorum, which carries it. If that site lost it, its catch-up has pulled from every replica of the other sites, not from a quorum.
To wait for every replica in any case would leave every old copy on the disks while any node is down.

**Test.** The story `a-lost-sites-write-reaches-only-one-replica` breaks a promise without the rule. `RowsContract` has the new call.

**Cost.** After a retirement, for good, one site reads each old copy once more, through CQL and across the sites, as background work. Stock nodes must allow reads at `ALL`, and `decant doctor` says so.
There is a new kind of pass, which is not offered to other movers.

On two sites of three nodes, 100 writes lay on one node when their site was retired. With that node down the move rested at `dropped`, and said why. Once it was back the move purged, and all 100 were read.
