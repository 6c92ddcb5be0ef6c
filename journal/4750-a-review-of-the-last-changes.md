# A review of the last changes

Somebody who wrote none of them read every change to the product since f28e0940. They found no lost write, and no deletion of what is still needed. Each test below was seen to fail without its fix.

| the change | what was wrong | now | the test |
| --- | --- | --- | --- |
| A cluster's own points come first ([4680](4680-a-bucket-remembers-what-the-disks-do-not.md)) | After a failover and back, a restore by time silently took the point from before the failover | It refuses, and names both points. Taking the later one would be wrong if the other cluster is for staging | `ClonedClusterTest.aTimeChoosesNoPoint…` |
| An erasure lists old versions ([4681](4681-an-erasure-deletes-old-versions.md)) | A store that answers that call with 400, 404 or 405 held the erasure for ever | Any 4xx leads to the probe | `VersionedBucketIT`, on a mock |
| Ingests rest longer beside clients ([4600](4600-what-harms-clients-on-the-rig.md)) | See below | A piece's parcels load together | `ParcelsTest`: 28 ingests, and now at most 5 |

## A site that was behind fell further

Each key that a mirror already has ends a parcel, and a site that is behind gets such keys from the others. A piece's parcels were loaded one after another, so each waited out a rest of up to 500 ms. One site alone never shows that.

Two sites of one node moved 64 MB on three shared cores, beside 20 writes and 100 reads a second. One was held for the first 15 s. These are the seconds from then until the promotion, for two moves of each build.

| | |
| --- | --- |
| The short rest | 4.7; 5.5 |
| The long rest | 17.5; 13.1 |
| **The long rest, and parcels together** | 4.0; 3.7 |

Clients' p99 was not measured.

## Only read, and left

- If the keys may not delete, a mover's marks pile up, and each round lists them all.
- A site that loses its catalog's disks and its movers during a cut finds its own last marks foreign, and needs the operator.
- The lower floor on a shared machine also holds for compaction, and for moves after a cut.
