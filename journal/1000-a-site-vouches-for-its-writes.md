# A purge took a write that its own site had lost

**How it showed.** A reader of an earlier fix found it ([0833](0833-a-write-on-one-distant-replica.md)). A site acknowledges a write and loses it on its quorum. One replica elsewhere has it, no quorum asks that one, and the next move's purge erases it.

**Cause.** Each site carries its own writes by reading its quorum. Nothing checked that the quorum still had them.

**Fix.** The first site to purge now gathers the old copy from every replica ([0820](0820-a-purge-took-a-write-that-one-replica-had.md)), *unless* every site has vouched for its writes.

- A node has a *disk id*, which changes at every start that needs a catch-up. The id of its change log would not do: that outlasts a clean reboot, behind which the disk may be an old one.
- When a storage is made, each site notes the ids of its replicas (`FirstDisks`).
- At DROPPED a site carries, pushes its writes to every site's target, and asks the ids. It vouches if most replicas of each shard have the same. Without the push, a loss just afterwards would be the same bug.
- Whatever is missing means a gathering: a note, a node's answer, a retired site, or a mover or a table of an earlier version.

To gather before every purge was rejected. It would read every old copy across the sites, and no move would end while any one node is down.

**Tests.** The stories `a-write-outlives-its-sites-disks`, `…-on-a-stock-ring` and `a-site-loses-its-disks-after-it-has-vouched` each break a promise without their rule. `sites-that-kept-their-disks-purge-without-a-replica` shows the other side.
Random runs have the fault too. The test of 0833 demanded that `consistent` hold such a write, which no read could return then. The stories demand that the purge keep it.
The case `by-hand/a-write-outlives-its-sites-disks` does it to two real sites: the move rested at `dropped` until the one node was back, and all 50 documents were then read in both. Without the gathering it was purged at once, and all 50 were lost.

A reader of the fix noticed that the safeguard `carry-before-purge` now takes out both the carry at DROPPED and the check of the disks, and that no story failed without the carry alone.
The carry is still needed: a site can [vouch for a cancel](1131-a-cancel-asked-about-the-primarys-past.md) while only its mirror has a write. `a-mirror-has-what-a-dead-replica-had` shows that.
With just the carry taken out by hand, it lost the write in 20 of 20 seeds.

**Cost.**

- A storage's first step asks each replica once, for at most a second, and reads and writes the catalog once more. DROPPED asks twice and pushes once, so it needs the target's ring in every site. With a replica down, that push reads its shards in full.
- An old copy is read through CQL at every replica, and its purge waits while one is down, if two replicas of a site have rebooted, lost a disk or been silent since it was made. So is every copy on a stock ring, or made by an earlier version. This was not timed on a large table.
- A mirror that was given up early is gathered only if every site has room for the whole table, since each had filled its own.
- There is a new bulk call, a file on each node, and a row for each storage in each site.

**What stays.** A copy that arrives after the gathering has passed its place is not kept: some look is the last.
A site that served a new table, and lost its disks before any other had its confirmation, noted its disks a second time, until [1220](1220-a-site-served-a-table-that-it-could-forget.md).
