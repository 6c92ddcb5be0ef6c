# A promotion that waited for one site blamed the other

**How it showed.** `move-after-a-lost-site-drops-its-writes` ended unsure ([0824](0824-a-forgotten-promotion-and-a-dead-destination.md)). It promotes in us-west while the catalog of us-east is down, and waits until `waitingFor` no longer names us-west. That said:

    us-east to confirm "promoted"; ring catalog in us-west: Cassandra timeout during read query at consistency EACH_QUORUM … [us-west]

The runbook reads the second part as "that ring has no quorum there", which sends an operator to the healthy site.

**Cause.** The note was the driver's message, which names the ring that was asked and not the one that failed to answer.

**Fix.** The site says that it waits for every site's catalog to take the promotion, and that the table needs both rings until then. That note can only be read if its own catalog works.
So while some other site is silent, the status names only the silent ones, and leaves out the brackets that say whose note it is. It is never null while a site has yet to confirm.

**Test.** `SettlingTest.aPromotionThatASiteCannotTakeNamesThatSiteAlone`, which was seen to fail with the driver's message put back.

**The case no longer reaches what it was written for.** It takes that text for a sign that the site writes to the new copy alone, and the site now writes to both. Servers of 555dafc still do the former.
`StoriesTest.aWriteToTheNewCopyAloneOutlivesTheSiteThatAloneKnewOfThePromotion` has that, by taking the rule out.
