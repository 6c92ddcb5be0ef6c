# A new site learnt both sides' fences

**Found by** the simulator, in stories that looked into [3623](3623-two-clusters-add-one-site.md). Two sites had retired each other, and only one added a site. It never joined, and answered `table-not-found`.

**Cause.** Its nodes still had seeds on both sides. A charter that lacked their site was refused if it came first, but gave its fences if it came second. So they shut out both sides, and their catalog began empty.

**Fix.** A seed's charter that lacks the site counts for nothing in either order.

**Cost.** None is known: the seeds could always have answered in the other order.

**Test.** `RivalAdditionsTest.itJoinsTheOneThatAddsItThoughTheOthersSeedsAnswer`, which failed before.
