# A cancel went on without the writes of a forgotten promotion

**How it showed.** A site promoted in a cut, wrote to the new storage alone, and lost its catalog. With the destination dead, the cancel gave up on it after 10 s, and reads were stale ([0501](0501-a-cancel-purged-a-forgotten-promotion.md)).

**Cause.** Servers stopped writing to the old storage on a fact that only their site had. No cancel could tell that from the ordinary case, in which it must not wait.

**Fix.** A site switches ([0823](0823-a-site-switched-on-anothers-word.md)) only after it has given the promotion to every site. Until then its servers write to both storages. So a cancel either sees the promotion, and is a rollback, or needs nothing from the destination.
The carry from superseded targets and its 10 s are gone. The carry before the purge still covers a promotion that servers of an earlier version acted on.

**Tests.** `StoriesTest.aForgottenPromotionIsReadAfterACancelWhoseDestinationIsDead` was expected to fail, and passes. `a-promotion-is-forgotten` breaks a promise without the rule.

**Cost.** One read across the sites in each promotion. In a cut a move still shows `promoted`, but no site that has yet to switch confirms it, and its clients need both rings until the cut heals or the other site is retired.
A cancel with a dead destination is 10 s quicker.

The case `move-after-a-lost-site-drops-its-writes` waits for a site to confirm a promotion while the other's catalog is down, so that it writes to the new storage alone. That can no longer happen, and the case ends unsure. A copy that waits only for `promoted` says ok.
