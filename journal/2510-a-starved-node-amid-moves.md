# A starved node amid moves

On 500 machines slow nodes had failed a site's requests, and healthy disks were called failed (K30). Leases had lapsed on full cores (K41). The cure was never played.

The case `by-hand/a-starved-node-amid-moves` has three nodes, and orders 1,000 tables moved under traffic. One node shares a core with 19 busy loops. It was played once.

| starved | requests | failed |
| --- | --- | --- |
| one node, for 71 s | 19,136 | 0 |
| two nodes, for 40 s | 205 | 32 |

No disk was called failed. Within two seconds of the end every table answered, and had moved.

**What it does not show.** It was not played on the code from before the cure, so it may be too mild to fail. It has no starved disk, and 2,000 shards where each group there had 5,600. It starves no server, so why those leases lapsed is still unknown. The one failure that a slow node did cause here is [another](2507-a-paused-node-ended-a-server.md).
