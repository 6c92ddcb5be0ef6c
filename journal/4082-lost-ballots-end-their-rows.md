# Lost ballots end their rows

**The problem** is that of 2847. A conditional write fails with its row on the wire, or on one replica. Two disks of its ballot group are lost, a rival wins, and the row lands on top.

| option | what it lacks |
| --- | --- |
| Nodes hold the closed epochs under a lease (2847) | Every round then depends on a lease of each of its replicas |
| Replicas store the closed epoch | A join, a copy and a successor must each pass it on |
| A replica asks each ballot group once in a run, and is told of later losses | Built |
| The ballot group stays shut until every replica of the site is told | One dead node, or a ring that is switched off, stops the conditions of every table |
| It lists the tables' groups that are not settled, and only their keys wait | Built |
| Only the replicas that this site uses are asked | Built first. A review showed that the row can reach another site, lose its only disk at home, and come back after the rival |
| A barrier from each other site | It asks a quorum, and the row may lie on the third replica |
| Every replica in the remaining sites is asked | Built |
| No waiting: after a loss, a key's first patch takes a new turn, and so outranks any late row | Patches die with their base, so it drops the acknowledged patches that other sites make meanwhile. That loss needs fewer faults than the one that it prevents |
| The merge drops a turn that its own site's later patch has passed over | The merge is then not associative, and a site that has read the turn sees its version fall |

**The rule.** A round's write names its ballot group and epoch, and a replica refuses an epoch that a loss has closed. A table's group is *settled* once each of its replicas in the remaining sites has been told, and the quorum that this site uses has all that any of them has. Behind a backlog between sites, what they had at their first answers is enough. Whoever reopens the ballots tries every group at once. The site's mover tries the rest at each sweep.

**The cost** is argued. A round's write has a few more bytes, and no longer shares a call with plain writes. In each run of a replica, the first row from each ballot group waits for one read of that group. Plain writes and moves pay nothing. After such a loss, the keys of a dead node, in any site, take no conditions or patches in this site until it is back or replaced, and their documents do not expire. A site that is cut off holds them up until it is back or retired, as it does a catalog that has lost two disks. The simulator's operator now acts in that state.

**What is left.** The row can be where no replica that is asked has it, and then still lands on an acknowledged rival:

- on a silent replica of a copy that a move has left,
- on a silent node that was replaced, or
- on the wire, as a read's repair, while its only replica loses its disk. The same is argued for a stream's batch, and for a row that a mover is carrying.

We first wrote that the first two cannot be closed. That was not proved. The rival must win, since the machine may never return. But a row that returns could be kept aside, if something told it from the last copy of an acknowledged write. That takes a mark in the row, and a check wherever rows are taken in, and was not built. `AssumptionsTest` plays all three, and they are expected to fail.

**Tests.** The stories `a-row-arrives-after-its-ballot-was-lost`, `a-row-lies-on-a-silent-replica-when-its-ballot-is-lost`, `a-row-lies-only-in-another-site-when-its-ballot-is-lost` and `a-row-lies-on-a-silent-replica-of-another-site-when-its-ballot-is-lost` each break a promise without their rule. Two stories whose names begin with `lost-ballots` show that the wait ends.
