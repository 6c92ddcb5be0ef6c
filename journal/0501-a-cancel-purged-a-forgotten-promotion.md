# A cancel purged the writes of a promotion that was forgotten

**How it showed.** A site promoted a move during a cut, and wrote to the new storage alone. Then it was lost, or lost its catalog. A cancel purged that storage, and the acknowledged writes with it.
The cases are `cancel-after-a-lost-site-purges-its-writes` and `lost-promotion-purges-acknowledged-writes`.

**Cause.** Servers stop writing to the old copy on a fact that only their site may have. Without it the cancel looks like an early one, which has nothing to sweep.

**Fix.** At MIRRORING, an order carries from every superseded target that reached COPIED. At DROPPED it carries from all that it retires ([0500](0500-a-move-promoted-an-emptied-copy.md)).
The first must not keep clients tied to a dead destination, so after 10 s it ends at the first failure of that ring in any site. While the ring answers, it takes as long as it needs. The second always waits.

**Tests.** The story `a-promotion-is-forgotten` breaks a promise without the first carry. `a-held-move-loses-its-destination` shows that a cancel still frees clients. Random seeds now forget promotions.

**Cost.** Cancelling a move that has reached COPIED, with its destination dead, takes 10 s longer. The cancel then rests at `dropped`, as before, but the table's later old copies now wait for that ring too.

**What stays open.** If a promotion was forgotten *and* the destination is dead during the cancel, the writes that it alone holds are not read until it is back. They are not lost.
Promoting only after every site has confirmed the release would end that, but no promotion could then be made in a cut.
