# One node kept two sites apart after a retirement

**How it showed.** An outside tester saw it by reading. After a retirement, repairs read every replica. With two sites left and one node down, none but the slow periodic one spread even what a whole quorum had of the retired site's writes. No answer was wrong: the agreement stood still.

**Cause.** A stuck repair got stand-ins only where there was a third site, and the retirement's own had none at all.

**Fix.** Two sites get stand-ins too, once a site is retired and a repair is stuck. The retirement's repair has one (`RetirementStandIn`). As ever, nothing is claimed from them.

**Test.** `RetirementRepairTest.aNodeThatIsDown…`, which fails without it.

**Cost.** While that repair is stuck, each site reads its tables and pushes them to each other site, within the same 16 MiB/s.
