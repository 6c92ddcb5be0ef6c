# A new site's replicas never vote (open)

**Found by** the simulator: seed 840003155 on 4af1f93e.

**How it showed.** A fourth site was added, and two others then lost their catalogs. The new site's three replicas of one group never voted, so a move stayed at `created` there. No answer was wrong.

**Cause.** Not found. One replica of that group in another site was dead, and was never replaced. They may have waited for it.

No fix was tried, and there is no test but the seed.

**From its trace.** The dead replica was replaced after all: `west-cold1` died at 21 s, and its successor on `west-cold6` joined at 64 s. The new site's replicas had their shard by 59 s, and still did not vote at 250 s. A guess, untested: they kept a view of the group from before that succession. The seed passes on 9dad3b40, which does not show that the bug is gone.
