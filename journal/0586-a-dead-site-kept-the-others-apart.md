# A dead site kept the others apart

**How it showed.** `a-dead-site-stops-repair-between-the-others`: while a third site was dead, two healthy sites never got each other's writes of a short cut.

**Cause.** A push goes to all other sites, and fails while any has no quorum. There was one cursor for all of them.

**Fix.** Once pushes have failed for two rounds, the same round also follows the logs for each site by itself, with stored cursors of its own (`SiteBySiteRepair`).
The cursors that moves and "sites agree up to" rest on are as before. Following each site apart at all times would have read every row once for each site.

**Test.** `AgreementTest.aDeadSiteDoesNotKeepTheOthersApart`, also with a log that overflows and movers that restart. The case itself runs on real nodes.

**Cost.** Two new bulk calls, `versionsFor` and `pushTo`, which fail on an older node and leave things as they were. While a site is away, keys are compared once for each site, and once more when it is back.

**What stays.** A full repair reads at a quorum of every site. So writes that no log lists any more still wait for the site to return or be retired.
