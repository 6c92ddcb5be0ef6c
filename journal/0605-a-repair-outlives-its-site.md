# A requested repair outlives its site

**How it showed.** The second half of case `batch-lost-with-a-disk`: after a site had lost its catalog's disks, a repair that was requested there stayed `running` for ever. So did one of a retired site.

**Cause.** Its state was in every site, but the request only on its own site's list.

**Fix.** Every site has a copy of the request. `RepairAdoption` looks at those every 10 s, puts a running one back on the list of its site, or of the first remaining site, and erases those that have ended.

**Test.** `BatchTest.aRequestedRepairOutlivesItsSitesList`, with the list lost and with the site retired.

**Cost.** One more write for each request, and a small read every 10 s for each mover. A repair that an earlier version took has no copy, and must be requested again.
