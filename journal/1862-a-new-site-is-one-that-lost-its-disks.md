# A new site is one that lost its disks

Empty replicas already join by covering the other sites, and a shard that a site lacks is already copied from another. So a new site needed only three things.

**A number, and first holders.** These are the only facts that do not merge: two namers would make quorums that do not meet. A number from a hash of the name would have spared agreement on the number, but not on the nodes. `SingleChoice` gets agreement from the catalog's own `settle`, in rounds, and needs every site, as the call does anyway.

**A list of sites that is never too short.** A process that had missed a retirement only waited too long. One that has missed an addition would finish a move without the new site: `a-mover-has-not-heard-of-a-new-site` shows it. Putting the list into every confirmation would have changed a released format. A lease on the list costs a mover one read each lease.

**The steps that it missed.** It adopts another site's switch, but never of an order that has waited for it. That makes an adoption harmless however late a paused mover lands it.

Moves do not wait while the site makes its first copy. They do need its catalog from the start, because every promotion is given to every site.

## What the simulator found

Every run was forced to add a site. Of 172 runs, with 1,520 moves, four failed, none with a wrong answer:

- One: an old site heard of a successor in the new site before it knew that site's first holders, and broke an invariant.
- Two: a request to the new site was never answered. The one that was traced was a feed's read of a group that had no replicas there yet.
- One: a trial ring had grown, and the simulated operator offered too few nodes.

A story found that a mover which never settled anything never learnt of the site's catalog.

## On real processes

In the scenario `add-site`, in its short form but with four sites, a fifth joined during a batch, and none of the old sites' 28,465 requests failed. Afterwards 521 did, while a build and another cluster ran on the same six cores. That is the likely cause, but it was not shown.
