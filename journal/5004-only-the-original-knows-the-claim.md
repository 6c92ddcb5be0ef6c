# Only the original cluster knows the claim

**Found by** a review, and shown by outside tests.

**How it showed.** A cluster was started from snapshots of the disks, for a drill. It deleted the only copy of an archived table, and the chains of the original's open point. [The marks](4680-a-bucket-remembers-what-the-disks-do-not.md), which were never released, still let it delete while the original was off, and stopped the original too.

**Cause.** All that said who a cluster is was on its disks.

## The fix

Nothing in the bucket or on the disks can tell a copy from an original that is off. Memory can. A *claim* is a random number that processes pass on through the catalog's nodes, and that a node keeps in `/dev/shm`, bound to its boot and its folder. The bucket has an object of that name, and `GuardedBucket` deletes only for a process that knows it. A tombstone needs it too.

| | why not |
| --- | --- |
| Marks, leases, vetoes | They say nothing while the original is off |
| A secret from the founding, with its hash in the catalog | Every upgraded or rebooted cluster would need a claim, also one that has never used a bucket. A copy that has claimed its own bucket could delete in the original's |
| **A claim for each bucket, made by itself only where the bucket has no trace of the cluster** | |

`decant bucket claim` puts the claim that the cluster knows, or a new one, and deletes the others. So after a mistake the original stops and its alert fires. The marks, their rows and their 30 s of waiting are gone.

## What it costs

- An operator must claim after all machines have rebooted together, and once after the upgrade of a cluster that has used the bucket, since upgrades are rehearsed on copies. Until then objects stay and erasures wait. Below level 7 this release deletes nothing.
- Each node and mover with a bucket makes one call a minute, or four while it knows no claim, and each mover one listing.

## What stays impossible

A clone of the memory too is the original, as is a copy whose nodes reach the original's. A mistaken claim deletes. The original deletes what it purges, also if a copy needs it.

**Tests.** `ClonedClusterTest` and `RightBucketTest`, and `NodeMemoryTest` for the real page. In seeds the operator claims only once no machine has a claim.
