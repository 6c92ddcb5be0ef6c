# 1840. Nodes come and go

## The problem

A ring kept the nodes that it was founded with. Successors could already join, but nothing named one, nothing emptied the folder that it left behind, and the catalog's replicas could not move at all.

## The decisions

None of the options that lost was built, so they have no figures.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Who names successors | One mover of the site, from a fresh look each round. An operator's order is only a node's *standing* | A stored plan has to be repaired after every fault. Any successor is safe, so two movers may race |
| When replicas move | Only off a node that leaves, onto one that arrives, or out of a shared rack | Balancing all the time would copy replicas whenever a table moves, and work against `plan rebalance` |
| Where the catalog's successors are kept | In every node's note, passed on in joins, pushed to other sites, and copied into the catalog | The catalog alone cannot be read by whoever has lost track of it |
| A replaced folder | It stays open, and each shard is carried by marks, which usually reads no row | Setting it aside as if it were damaged compares every row |
| Groups with fewer than three replicas | A drain is refused | Their successor ends the quorum until it has heard every site |
| A crowded disk with damaged replicas | It carries from the folder and deletes it before it clones | Doing so always would delay every rebuilding by a full comparison |
| A fill that ends as a node returns | A planned stop first gives its neighbours the shards that they lack | Having every move wait for its slowest replica |

## What failed

- **Two operators gave up the same dead nodes.** The second word landed ten seconds late, and ended the votes of two living successors. A word now admits only a successor that is already named, and the command looks again after its question.
- **A spare that the catalog did not list yet was never asked,** so it passed for silent and was given up.
- **Two drains that raced for one spare both got 202,** and neither ended. Each now looks again after its write.
- **A spare was named for a living seat, and then another seat died.** It could neither begin there nor take the dead seat. The living seat is now named back onto its own machine.
- **A node was switched off 1.6 s after its successor had joined.** A server had not heard of that, lost one call to another replica, and waited out the dark one until its lease had lapsed. A poll in trouble now asks successors, and `drained` waits 5 s.
- **A shard that was filled while a successor joined lay on two replicas for about a second.** One lost call then failed a request. Reads and writes of such groups now ask again, for up to half a second.
- **One node was named for two seats of a group at once,** and the rule against that made both wait for ever. Now both join, and one moves on.
- **Another site gave a draining node a group that cannot move.** Such a drain is now called off.
- **Once the health port spoke TLS, a stranger could send it key updates without end.** An existing test found that, and the port now bounds what it reads.
- The planner's first rules left a disk 33% from even with two placements, and copied 1.33 times the needed bytes when a ring shrank node by node.

## The runs

All shared six cores with other work, so their times say little. Each scenario is the short form, on two sites.

| run | result |
| --- | --- |
| `growing-ring` | 0 of 42,086 requests failed. The two sites' disks ended within 4.8% and 4.2% of even. Growing and shrinking copied 253 to 317 MB each, and no replica twice |
| `new-machines` | 0 of 12,838 requests failed |
| `given-up-node` | 0 of 3,050 requests failed, and the row was read in both sites |
| `by-hand/a-crowded-node-rebuilds-all-replicas` | 322 MB were rebuilt on a disk that they filled by three quarters |
| 200 seeds in which a third of the faults were changes of machines | 2,161 successors. One seed found the dark node above, and one failed a check of conditional writes |
| 133 and 81 more, on later code | 5 and 2 failed. Five are above, and one was a feed beside a dead node. One passed when it was replayed on newer code, so its cause is not known |
| 120 more | One failed: a node kept its empty folder of a group that had never been listed for it. It now reads every group that it holds |

The message to systemd was seen on a socket of the test's own. No node has run under systemd itself.
