# 1720. What an idle node costs

## The problem

An idle node should take under 0.02 of a core. One that holds the catalog took 0.043 to 0.055 on a quiet machine, and 0.012 with the servers and movers paused.
A count of the calls in one of four idle sites, with two servers and two movers, showed where that went.

| calls in 20 s | before | after |
| --- | --- | --- |
| Polls of movers for notifications, holds, repairs, batches and sites | 1,430 | 18, and 12 calls that wait |
| Pulls of the shared catalog's streams | 1,973 | 576 |
| Movers' heartbeats, written and read | 394 | 202 |
| Pulls of the tables' streams, which are their signs of life | 365 | 360 |

The shared catalog gets about two writes a second from each site: beacons, echoes and reports. Each of its twelve replicas logged each write, and each such entry, and each vector that was adopted for it, was news to every follower within 5 or 50 ms.

## What was done

1. **A poll waits for a change.** `MetadataStore.poll` gives the last answer until one of the site's three replicas says that the partition has changed. All three are asked, so a silent one delays nothing.
   The callers keep their periods and their logic, and no promise rests on a poll. Longer periods were rejected, as every step of a move waits for a notification.
2. **The shared catalog's streams are lazy.** A client's write still leaves at once. Repeated entries and vectors wait for the stream's next sign of life, unless a barrier has just asked, or the follower does not vote or misses a neighbour.
3. **Movers beat once a second,** and not twice. They still count as gone after 3 s.
4. **Routine timers share a tick,** once a second, at a random phase for each process. They only ever run sooner for it.

FIGURES

## Founding

A site's own catalog stays shut for 1.2 leases after a join beside a replica that did not vote. The first three replicas always join so, and `decant init` waited that out.
An empty disk does not prove a cluster new, and neither does a call of `init`, which may be repeated on a site that has lost its disks.
What proves it is that the *process* has been running since before the cluster's id was drawn, and that this is its replica's first run. Such a replica has never voted, so it has forgotten nothing.
A node's greeting names its start, and `init` gives that back only if it drew the id after that greeting.
