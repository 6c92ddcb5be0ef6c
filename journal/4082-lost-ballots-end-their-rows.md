# Lost ballots end their rows

**The problem** is that of 2847. A conditional write fails with its row on the wire, or on one replica. Two disks of its ballot group are lost, a rival wins, and the row lands on top.

| option | what it lacks |
| --- | --- |
| Nodes hold the closed epochs under a lease (2847) | Every round then depends on a lease of each of its replicas |
| Replicas store the closed epoch | A join, a copy and a successor must each pass it on |
| A replica asks each ballot group once in a run, and is told of later losses | Built |
| The ballot group stays shut until every replica of the site is told | One dead node, or a ring that is switched off, stops the conditions of every table |
| It lists the tables' groups that are not settled, and only their keys wait | Built |

**The rule.** A round's write names its ballot group and epoch, and a replica refuses an epoch that a loss has closed. A table's group is *settled* once each of its replicas has been told, and a quorum has all that any of them has. Whoever reopens the ballots tries every group at once. The site's mover tries the rest at each sweep.

**The cost** is argued. A round's write has a few more bytes, and no longer shares a call with plain writes. In each run of a replica, the first row from each ballot group waits for one read of that group. Plain writes and moves pay nothing. After such a loss, the keys of a dead node take no conditions until it is back or replaced, and their documents do not expire. The simulator's operator now acts in that state.

**What cannot be closed.** The row can lie on a silent replica that is no longer the key's: its node was replaced, or a move has left its copy behind. Neither waits for a dead node, and its machine may never return. To all others that run equals one without the row, in which the rival must win. If the machine does return, it hands over what only it has, since that may be an acknowledged write's last copy. `AssumptionsTest` asserts that the row then lands.

**Tests.** The stories `a-row-arrives-after-its-ballot-was-lost` and `a-row-lies-on-a-silent-replica-when-its-ballot-is-lost` each break a promise without their rule.
