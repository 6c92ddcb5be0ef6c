# A batch is done when every site has promoted

**How it showed.** Case `batch-done-before-every-site`: `batch watch` exited 0 while a site that was cut off still used the old copy.

**Cause.** An item counted as promoted as soon as the home site had promoted its move.

**Fix.** It stays `moving` until every remaining site has confirmed the promotion. No site confirms an order that a later one has followed, so then the item waits for that one's sweep.
The same holds for a line whose table another order has just put in place.

**Test.** `BatchTest.isNotDoneWhileASiteUsesTheOldCopy`, with and without a later move.

**Cost.** An item keeps its place in the window for one more exchange between sites, and takes one more read.
