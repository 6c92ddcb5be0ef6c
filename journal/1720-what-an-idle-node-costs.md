# 1720. What an idle node costs

## The problem

An idle node should take under 0.02 of a core. One that holds the catalog took 0.043 to 0.055 on a quiet machine, and 0.012 with the servers and movers paused.
A count of the calls in one of four idle sites, with two servers and two movers, showed where that went.

| calls in 20 s | before | after |
| --- | --- | --- |
| Polls of movers for notifications, holds, repairs, batches and sites | 1,432 | 24, and 12 calls that wait |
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

5. **A barrier hurries only the streams that it waits for.** At first it hurried all of a replica's, and the rounds of agreement then caused about half of the remaining pulls, by arithmetic. The table above is from before 4 and 5.

No quiet machine was to be had. These figures are of 12 nodes with 16 servers and movers, on three cores of a machine whose load was 170 to 380. There the first row is twice its quiet figure, as every wake-up finds cold caches.

| | cores of a node | wake-ups of its loop a second | MB | cores of a mover |
| --- | --- | --- | --- | --- |
| before | 0.086 to 0.114 | 256 | 145 to 148 | 0.033 to 0.046 |
| with 1 to 3 | 0.043 to 0.053 | 129 | 144 to 146 | 0.014 to 0.023 |
| with 4, and without the JVM's statistics | 0.040 to 0.057 | 98 to 102 | 143 to 150 | 0.012 to 0.023 |
| with 5, and polls for the lists of nodes and groups | 0.030 to 0.033 | 67 | 148 to 150 | 0.016 to 0.021 |

In proportion a quiet machine would show about 0.016, which has not been measured. A node without the catalog took 0.009 to 0.016 under that load.
A wrong guess was that wake-ups themselves cost most: the shared tick saved a fifth of them, and no CPU that could be seen. The profile is flat, so only fewer calls helped.

Under the same load, a killed node was ready 5.4, 2.5 and 1.6 s after its start, having used 2.6, 2.1 and 1.7 s of CPU.

### On a quiet machine

That proportion was a wrong guess. These are of `cluster up --sites 4 --nodes 3` on 32 quiet cores, with one empty table, over 20 s that began 35 s after its creation, so the compilers may still have been at work. The two commits took three turns each.
Half of the 24 nodes hold the catalog, for 16 servers and movers. The figures were not labelled by node, but fall into two clear halves, and we take the dearer for those.

| | 8daf97dd | 9f733df1 |
| --- | --- | --- |
| cores of the cheaper twelve | 0.043 to 0.100 | 0.017 to 0.023 |
| cores of the dearer twelve | 0.114 to 0.296 | 0.059 to 0.087 |
| MB of the smaller twelve | 1,677 to 1,699 | 165 to 192 |
| MB of the larger twelve | 1,694 to 1,721 | 193 to 240 |
| seconds from a killed node's start until it is ready, nine times | | 1.05 to 1.36 |

So a node without the catalog is at the target of 0.02, and one with it three to four times over.

## Founding

A site's own catalog stays shut for 1.2 leases after a join beside a replica that did not vote. The first three replicas always join so, and `decant init` waited that out.
An empty disk does not prove a cluster new, and neither does a call of `init`, which may be repeated on a site that has lost its disks.
What proves it is that the *process* has been running since before the cluster's id was drawn, and that this is its replica's first run. Such a replica has never voted, so it has forgotten nothing.
A node's greeting names its start, and `init` gives that back only if it drew the id after that greeting.
