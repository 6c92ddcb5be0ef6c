# A guest takes the same steps

A placement in some sites leaves the other sites without replicas. Every step of a move was written as "this site, on its own quorum", and no model covered a move between two sets of sites.

## Options

1. Only the sites that hold a storage take steps. But a guest's servers need the handshakes, and its writes to the old copy lie in its own site. It would need a second protocol.
2. Every site takes every step, on the replicas that it uses. Chosen. Seen from one site, another user of the same replicas is no different from a stream: it brings writes that this site never acknowledged. So each argument for one site holds unchanged.

The choice of host lies in the group, which a storage names for good. So `Quorums` makes it, and requests, barriers, feeds and rounds needed almost no change. Three things did:

- A carry must go to the keeper's replicas that the *ordering* site uses. Without that, `a-guest-carries-to-its-own-replicas` reaches `consistent` with a write missing.
- Only a host fills and purges. A guest waits for the fill, and then carries.
- "For good" cannot hold once the host is retired, or the table could never move again. A guest leaves its host under a lease, and the fence waits for that. Without the rule, `a-guests-host-is-retired` gives a stale read.

## What the simulator found

Every run was forced to have two such placements. Of 296 runs, with 1,219 moves, four failed, none with a wrong answer:

- Two: a deleted, retained table whose sites were all retired kept every repair from ending. Only one of the two was traced to its cause.
- One: such a table's retention never ended, since only readable time counts.
- One: the only site of a placement lost its disks. A guest still had another copy, but only the host looked for one, and only in its own site.

## What it costs

A fill from another site sends the rows to each of the three receivers. A guest whose old copy was filled at another moment than its host's may compare that copy in full across the sites, once. Neither has been optimized.

In the scenario `some-sites`, in its short form but with four sites, a table went to two of them and back, and none of 9,104 requests failed. Nor did any of 13,557 with kills at each step. Four failed in the cut, as they must.
