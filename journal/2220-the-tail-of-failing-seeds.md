# The tail of failing seeds

**Problem.** 10,000 new seeds should pass. Four of 2,000 had stalled (2162), and four of the next 712 on 53ef2a98 failed too. Hardly two had one cause.

## In the product

Each has a story or a test. The stories were seen to fail without their fixes.

| seed | cause | now |
| --- | --- | --- |
| 3000564 | **A purge reached a retired site,** which could then not be exported. A fence ended at once if all listed nodes had heard it, and one was not listed. By reading: a node that had been down passed seals on with no lease at all | A fence always waits out the leases, which adds 1.2 leases to a retirement. A seal leaves its site only under a lease |
| 9600267 | **A replaced folder was deleted with the pieces of a fill,** whose source had lost two disks since | It waits until the fill has ended or is purged, so a drain may too. Comparing instead was written and dropped: an unfilled shard answers no read |
| 2000729 | **Echoes multiplied.** Behind a backlog each hop gave an echo a new name (1881), so it came round again. About 275 writes grew into logs of over 5,000 entries | An echo keeps its name, and lists the logs that it has passed, which ends every circle. A replica also remembers its last 8,192 entries. Beyond those, one may still come by several paths |
| 2001232 | A successor died after its term was out, and before it was admitted. No word may admit another, and no other could begin | A later successor begins beside neighbours that do not vote, and joins through the predecessor. Nothing is given up |
| 2001506, 5002515 | Lost shards were looked for once. A late deletion that retains, or a late promotion, then made a lost copy readable again | A table is looked at again until it is dropped, and whenever a carry from it fails |
| 2000953 | A retired site moved its catalog, and could not tell those who had to leave the notice there | They ask its nodes |
| 5600822 | An add read the node's standing twice, and outranked a removal that came between | It is refused |
| 8800507 | A new node waited for its share of groups that had never voted | Those do not count |
| 11600008 | A removed node with an old disk never raised its term, so its neighbours could not join | It raises it, and still never votes |
| 173 | A feed never said that it had caught up, as each call spent its five seconds on a dead node of a group that had never voted | A call in which a group has failed gets ten |

A wrong guess: 2000729 has pages of 300 bytes, and first looked like a limit that was too small. Printing the barriers' vectors showed the logs growing with no client at work.

## In the simulator

| seed | cause |
| --- | --- |
| 3000336, 3000358 | A group that had no quorum because of removed nodes, and not dead ones, counted as ready. The operator switched such nodes on again, which cures nothing |
| 6000092, 6600115 | `node give-up` took a removed node for a spare, as no catalog could say otherwise. The checks began before it had learnt of its removal |
| 8001434 | The check for last copies left out a joining site's own disks |

## Finding them cheaply

Most had changes of machines, retirements or lost disks, and needed neither many tables nor a long run. So a build outside the tree drew only such runs: one or two tables, 20 to 40 s, and a fault every half second or two. Seeds whose sixth digit from the right is 5 to 8 are of that build, and do not replay on the tree.
A run with changes of machines took 0.8 s of its thread, and one with a retirement 1.1 s, beside 3.1 s for a plain one. The profile is as flat as in 2081, and no seed was made cheaper.

**10,000 clean seeds are not shown.** On the eight commits that followed the first fixes, 3 of 2,324 plain seeds failed, and 5 of 3,481 drawn ones. Seeds 1 to 300 failed once on e7d41397, and passed on 277aa6a6. All of those failures are above. Runs that were under way when a sweep was stopped are not counted.
