# A write that is left on one distant replica is not moved

This has since been fixed ([1000](1000-a-site-vouches-for-its-writes.md)), and its test replaced.

**What remained.** A site acknowledges a write, and both replicas that have it lose their disks. They catch up from the other sites, which lack it. Only then does a hint or a late message give it to a single replica elsewhere.
No quorum need include that replica, so a move can leave the write behind, and the purge erases it. Once a site is retired, the gathering finds it ([0820](0820-a-purge-took-a-write-that-one-replica-had.md)).
`StoriesTest.aWriteThatOutlivesItsSitesDisksOnOneDistantReplicaIsMoved` shows it, and is expected to fail.

**Why the purge cannot save it in general.** At the moment of the loss the write was on no replica's disk, and its own site has answered without it since. It comes back by luck, and the message may as well arrive after any last look, or never.
So no rule of the purge can keep it. One could only keep those that have arrived by then.

**Why that was not built.** The loss may be from long before the move, so the marks that a move takes do not show it, and every purge would have to gather. Each old copy would be read across the sites, and kept while any of its replicas is down anywhere.
To gather only after a loss, each ring would need a lasting record that two replicas of a site have caught up together. That is what is left to try.
