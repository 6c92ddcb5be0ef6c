# Mending an object lost other tables' writes

**Found by** an outside test, and by a review.

**How it showed.** The manual had an operator move a group's three folders away to get an object back from another site. That lost 200 of 200 acknowledged writes to another table, which had not left the site.

**Cause.** Nothing else mended an object, and hardly anything looked for a lost one.

**Fix.** Replicas patrol their objects, and movers have a bad one written anew: [5300](5300-only-a-reading-proves-an-archive.md), with the cost. One whose reads fail three times in a row while the bucket answers for another name counts as bad too. The advice is gone.

**Tests.** `BadObjectsTest`: `anotherSiteMendsWhatThePatrolFinds`, `writesThatHaveNotLeftTheSite…` and `laterWritesOutlastTheMending`, and the case `by-hand/a-lost-object-is-mended-from-another-site`. The scenario `archive-on-s3` no longer puts its spoilt object back. It kills the site's movers while it expects the 503s, and then demands the mending.
