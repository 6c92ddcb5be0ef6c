# Five exceptions about repair

How X12, X15, X16, X21 and X25 of [the promises](../lab/PROMISES.md) stand, and why.

**X12.** The clocks are in [0881](0881-no-right-clock-in-any-site.md). Its other two parts give no wrong answer: R3 speaks of acknowledged writes, so not of one that failed.
And a site that loses rows unnoticed has met a fault of X5 or X6, of which no time can know.

**X15: the sites agree only while movers run, and none is held.** That costs time, and no write or answer. The writes stay on their own site's quorum, and "sites agree up to" stands still, since only a site's own movers move its part.
A log that overflows meanwhile is a gap. A hold lasts at most 10 minutes, and is there to stop just this work. If one site's movers stay down, a requested repair in any other brings its writes over, as it reads at a quorum of every site.
Hints would need no mover, but they filled the disks ([0588](0588-hints-filled-the-disk-when-one-link-failed.md)).

**X16: after a lost log the agreement waits for a full repair.** With no list of what changed, any of the node's rows may be the one that another site lacks, so nothing less than comparing all of them can make the claim true.
New writes do not wait for it, and it no longer waits for a dead site to serve the others ([0880](0880-a-dead-site-stopped-every-full-repair.md)). The 17 hours a terabyte are its pace of 16 MiB/s.

**X21** was fixed in [0583](0583-requested-repairs-share-their-reading.md).

**X25: local writes are refused past 128 hints in flight for each core.** Decant's nodes lift that limit. What was missing was a cut at peak load, and it has now been run once by hand, on two sites of one node.
Eight clients sent batches over 4,096 shards as fast as they were answered, and for 40 s the other site's answers were lost. All 177,030 writes of that time got a 200, and 20 MB of hints were written.
A build that keeps Cassandra's limit refused nothing either, so the run did not reach the limit on a busy machine, and it was not made a test. On stock Cassandra the limit stands: a refused write is answered as failed, and nothing is lost.
