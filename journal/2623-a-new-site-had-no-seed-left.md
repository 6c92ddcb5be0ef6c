# A new site had no seed left

**Found by** the simulator: seed 510000301 of 7a7b6a39.

**How it showed.** A site was added, and never joined. Its nodes said that they belong to no cluster.

**Cause.** A new site's nodes learnt of the addition only by asking their seeds. Behind a lag, all of those were drained and removed before any had answered.

**Fix.** While a site joins, a mover of each other site greets its catalog's nodes, and gives the charter to one that has none. They are the seeds of the rest.

**Cost.** Three calls every few seconds from each site, while another joins.

**Test.** The story `a-new-sites-nodes-have-no-seed-left`, which breaks P4 without the fix.
