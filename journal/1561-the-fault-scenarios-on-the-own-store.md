# Real processes and the fault scenarios on the own store

## Choosing the store

Every outside test must run on either store unchanged, so the choice is an environment variable, `DECANT_STORE=own`, and no flag. Only `cluster up` and a folder's first `deploy render` read it.
Had each process read it, a restart from another shell would have changed a node's store. In a server, all that differs lies behind `StoreBinding`, so Cassandra's side can be deleted as whole files.

Cassandra's gossip told one node of all the others. Now a server asks each node, which across sites would be 600 times 4,400 connections at the customer's size. So it asks only when an operator looks, and a mover only its own site.

## Scenarios that reached into Cassandra

| scenario | on Cassandra | on the own store |
| --- | --- | --- |
| every scenario's end | a quorum has no rows of retired copies | no single replica lists an unpurged shard of one |
| `ghost-promotion` | files are copied into a dead replica | a failed write reaches one replica while the other two are dead and the site is cut off |
| `lost-hints`, `backlog` | a coordinator's hints are deleted | its whole disk is, since its log lies among its rows |
| `stranded-no-hints` | nodes keep no hints | the bytes that the lag holds are lost |
| `planted` | no hints, and one change log is deleted | the cut lasts through the restarts and its bytes are lost, and one node reboots. Only that one may join, and none may compare in full |
| `rush` | CQL updates | writes to the catalog |
| `new-credentials` | a CQL login with the old secret | a call with it |
| the four of bad disks | Cassandra's kinds of file | row files, MANIFEST, RocksDB's small files, write-ahead logs and Decant's own. Two bad disks are of one group |

## What the first runs found

These are the short forms, on ten shared cores of a machine whose load was 50 to 220, so no time in them means anything. No run had a wrong answer.

- `ghost-promotion` waited 180 s for a repair, which needed another site's paused movers. A repair now needs only its own site's.
- `paused-node` had 27 failed requests, and `new-credentials` 210 in its first step. A node that had missed a fill said that it was ready, and its neighbour then went down. It is now not ready until it has the shard.
- `ghost-promotion` found 4 of 25 retired copies unpurged. Movers still passed over a node that had been back for 20 s. The quorum's view, which the check had on Cassandra, would have hidden that.
- `lag` and `stranded` stood at `copied` while only the source's ring lagged.
