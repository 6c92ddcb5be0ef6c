# Some look at the target is the last before the switch

**What remains.** A target loses rows on both replicas that had them, with no other site to catch up from, after its site's last carry and before its servers switch. Reads are stale until the next carry.
With logs that one follows the handshake at once. Without them it is the carry before the purge, and a loss behind a full pass counts too.
`StoriesTest.aTargetThatIsEmptiedAfterItsSitesLastCarryIsNotReadAlone` shows it, and is expected to fail.

**Why one more look cannot close it.** A move must at some time stop reading the old storage, or it could never leave a dead ring or purge. Whatever decides that has a last message from the target's nodes.
Take two runs that are equal up to that message, in one of which the nodes then lose their disks. The deciding process does the same in both. More rounds, or a look by each server, only move that moment.

**Why reads cannot fall back instead.** A server could check with every read that the replicas' logs are still the proven ones, and else read the retained copy too. But from the switch on, writes go to the target alone.
After a loss nobody knows which keys those were, so an answer from the old copy may be stale just the same. The only safe answer is to refuse the table for good, which is the case of any table whose replicas lose their disks before a write has reached another site.

**What was done.** The moment used to last as long as a site's mover was away, and on rings without logs as long as a move was held. It is now one write of the catalog and one handshake ([0823](0823-a-site-switched-on-anothers-word.md)), unless the mover is paused just then.
