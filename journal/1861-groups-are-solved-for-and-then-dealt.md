# Groups are solved for, and then dealt

Every table used to go evenly to all groups of its placement, so one full node stopped every move, and a new node got nothing but whole replicas.

**New storages draw lots.** Taking the emptiest group looks better, but new tables are empty, so it would stay the emptiest until it had them all. The weights are room and load. A split ignores both, since its own table makes its machines look full and busy.
A ring with as many nodes as replicas asks nothing, and is dealt as before.

**A plan names the groups.** If the moves chose for themselves, the plan could not say what comes of it, nor be repeated safely.

| planner | furthest node from its share | second plan |
| --- | --- | --- |
| Deal each table to the emptiest machines, on a real ring of 7 nodes in 2 sites | 126%, then 29% | 4 moves |
| Solve for each group's bytes first, on the same layout in a unit test | within 5% | empty |

The first passed 300 random rings, all with the same neat overlaps, and so the wrong guess lasted until a real ring had moved its replicas differently in each site. There, any single move took as much to a full machine as from one.

The next real run got to 18% only. The new node of one site had come after the new groups, and had taken five of the seven because they were empty. No moving of tables mends that, so an arriving node now takes no more than its count of empty replicas.

Plans count bytes before compression. Bytes on disk change with each flush and compaction, so a second plan would find something new. Tables that compress very differently can leave the disks less even than the plan says.

A plan for 1,100 nodes, 2,900 groups and 70,000 tables had 2,285 moves and took 15.6 s on a busy machine. So plans now run off the server's loop.

After both changes, the files of seven real nodes were within 9% of even in one run and 11% in another, and each second plan was empty. The first of those runs then failed in the scenario itself, which asked a full node for its shards.
