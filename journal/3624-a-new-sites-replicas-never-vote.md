# A new site's replicas never vote (open)

**Found by** the simulator: seed 840003155 on 4af1f93e.

**How it showed.** A fourth site was added, and two others then lost their catalogs. The new site's three replicas of one group never voted, so a move stayed at `created` there. No answer was wrong.

**Cause.** Not found. One replica of that group in another site was dead, and was never replaced. They may have waited for it.

No fix was tried, and there is no test but the seed.
