# A collection floods a feed

**Found by** an outside test, with no fault. After a move whose old copy was retained, a collection made a feed report 3,000 of 3,000 acknowledged keys again. No change was lost. It stays **open.**

**Cause.** `MarkerCollection.giveMarkers` carries all later rows to each retained copy. That logs them, and feeds read its log too.

**Options,** of which none was built.

| design | why not |
| --- | --- |
| Carry only the markers | Left to try. The carry's receipt would then claim rows that a rollback still needs, so it takes a new kind of carry on the nodes |
| Write the rows unlogged | A replica that is away would never get them |
| Have feeds pass over a copy that is not live | A late write may be logged only there |

**Test.** `FeedsTest.aCollectionBesideARetainedCopyRepeatsNoChange` is expected to fail.
