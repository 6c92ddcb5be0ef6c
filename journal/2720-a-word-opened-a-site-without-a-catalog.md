# An operator's word opened a site that had no catalog

**Found by** an outside test: `go-on-opens-an-empty-new-site`. A new site was cut off before its catalog had caught up. After `node go-on` its server was ready, and said that the cluster's tables did not exist.

**Cause.** The word let empty replicas of the shared catalog vote. They lacked even the fact that their site was joining.

**Fix.** A replica keeps, until it votes, that its disk was empty. If that holds for all of a site's replicas of the shared catalog, the word counts only once they have taken the catalog of one site that votes. That also covers a site whose catalog disks were all emptied.

**Rejected.** "Its first run ever" is forgotten in a restart. "Its vector is empty" ends with the first page that it pulls.

**Cost.** Such a site stays down until it hears one other. `LossSigns` has one more optional field.

**Test.** The story `a-new-site-is-told-to-go-on-before-it-has-a-catalog`, which gets `table-not-found` without the fix.
