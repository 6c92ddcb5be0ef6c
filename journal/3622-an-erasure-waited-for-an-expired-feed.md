# An erasure waited for an expired feed

**Found by** the simulator: seed 840002146 on 6d2c1967.

**Cause.** A replica that was away for a move logs an echo of what its neighbours have dropped. Only a page that reaches that echo is too late. The feed's reader got 410, but the mover asked for one entry, and so waited until the feed was deleted.

**Fix.** The mover asks for 1,000, which is a reader's largest page. By reading, a gap behind over a page of other tables' entries can still be met by a reader alone.

**Cost,** not measured. While an erasure waits for a feed, each look reads up to a page of entries from each group. A reader of smaller pages can get its 410 up to a page sooner.

**Test.** The story `a-feed-has-expired-at-a-gap-beyond-its-first-entry`, which failed before. The seed passes on its commit with this fix.
