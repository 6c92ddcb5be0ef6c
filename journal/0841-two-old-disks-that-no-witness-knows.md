# Two old disks that no witness had seen get further

**How it showed.** `CatchUpSimulationTest.twoOldDisksThatNoWitnessCanTellFromALossOfPowerLoseNoWrite`, which was expected to fail. Two replicas get copies of their disks from their last second or two, and reboot. The third had missed the same writes.
All three caught up from each other, and the site answered without writes that another site held.

**Cause.** A witness that had seen nothing later was taken to prove a disk. It can only accuse one.

| option | verdict |
| --- | --- |
| each acknowledgement waits for a witness | a witness in the site may be the replica that is down. One in another site puts the distance into every write, and stops a site that is cut off |
| a write carries its replicas' generations to the other sites | it leaves before they have synced it. So another site may hold a write that no disk here ever had, and only fetching it is right in both cases |
| fetch only what the other sites' change logs list since a mark on this disk (not built) | far cheaper. But each node must keep marks of every distant replica, and it needs a new exchange between nodes whose bulk ports are shut, with the full pull still behind it |
| **pull from the other sites, as a damaged node does** | one rule for every node that is not intact, and no new mechanism |

**Fix.** A node beside one that is behind pulls from every replica in the other sites, whatever its disk. If it holds the catalog it also waits out the leases, since two such disks can lack a heartbeat too.
Witnesses are still heard first, but only so that an old disk begins a new change log and is read in full. `control go-on` spares an unproven node the other sites, also between two pulls.

**Tests.** That test, now a plain one, and `norDoTheyLoseAHeartbeatWhoseLeaseStillRuns`. On real nodes, `RestartCases.twoOldDisksThatNoWitnessCanTellGetTheirRowsFromTheOtherSite`.
Hiding the generations, or taking silence for an answer, used to break the simulation's promise, and a test demanded so. It now demands that of hiding the other site, and that hiding the generations does *not*.

**Cost.** Availability, and much of it. After a site has lost its power, each node makes eleven pulls and not two, in four sites of three. Nine are far away, and bring every shard that was written meanwhile.
One dead node in another site that shares its data holds it up, where most of the witnesses were enough. An operator who knows that no disk was put back can say so, and then it takes as long as before.
A single reboot, and any number of kills, cost nothing more.
