# A new site became the first

**Found by** a review ([3015](3015-what-the-further-fixes-cost.md)). Added sites sorted by name. Once all founders were retired, a new one could go before the others.

**What that did,** by reading. The first site is the home of retired sites' moves, batches and repairs, advances their counts, and makes groups. For a poll's time, two living sites could do that. Each of those allows a second mover, and I found no wrong answer.

**Fix.** A site's COUNTED names the sites that were retired by then, and added sites sort by how many those are. One becomes first only by a later retirement, so every newer one goes behind it.
Facts of earlier releases name none, so those sites keep their order. Processes of earlier releases still sort by name.

**Cost.** A new site is not counted while a retirement is under way.

**Test.** `SiteFactsTest.aNewSiteNeverGoesBeforeTheFirstThatRemains` fails if they sort by name.
