# A retirement left its site's last writes where they were

**How it showed.** An outside tester found it in two ways.

- `by-hand/repair-after-retirement-skips-one-replica`: a lost site's last writes had reached one node of three. After the retirement and a repair that said `done`, 70 of 600 reads gave the old document.
- `by-hand/agreement-after-retirement`: they had reached one site of two. "Sites agree up to" passed them by 51 s, and the sites still differed three minutes later.

**Cause.** Each site's rounds push only its own writes, so nobody pushed the retired site's, and its part of the agreement was simply dropped. A requested repair reads quorums, which pass one replica by.

**Fix.** A retirement starts a repair of all tables by itself, at every replica, and notes its end in the catalog (`RetirementRepair`). Until that note is there the retired site's last part counts in the agreement, and a requested repair reads every replica too.
A repair asks at its end whether a site was retired meanwhile, and then reads again.

To reuse the periodic repair was rejected: it goes by placement, and a table that moves meanwhile could leave the writes in its old copy.

**Tests.** The stories `a-retirement-spreads-the-last-writes`, `a-repair-after-a-retirement-asks-every-replica` and `a-repair-that-outlasts-a-retirement-reads-again`, and `DeadSiteTest.theAgreementPassesARetiredSites…`. All four failed before. Both cases now say ok.

**Cost.** One reading of all tables after each retirement, by one mover at up to 16 MiB/s: about 17 hours a terabyte. The agreement stands still for as long, also once after an upgrade of a cluster that has a retired site.
Meanwhile repairs wait while any node is down. Each requested repair reads the list of sites twice more. There is a new line in the catalog for each retired site.
