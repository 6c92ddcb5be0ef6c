# An upgrade from a pinned commit

**The problem.** Only restarts had been tested, never two versions side by side. Since `e7a84db` the bulk protocol, the movers' membership partition, the index of open orders,
the layout of SSTables and the way that servers read have all changed.

**The options.**

| | |
| --- | --- |
| Pin the newest commit whose bulk protocol is the present one | It would test next to nothing |
| Let nodes speak both bulk protocols | Code for a version that nobody will run again, only so that moves need not wait some minutes |
| **Pin `e7a84db`, and fix the order: nodes, movers, servers** | Chosen. Old servers need only CQL, which new nodes speak. Old movers cannot connect to new nodes, so their moves wait, which is always safe |

The runbook had the opposite order, which no longer works: a new server reads on the bulk port. **A later change of the bulk protocol will need more than this order**, since its old servers will read there too.
The renamed partitions needed nothing. Old and new movers that do not see each other do a step twice, which is harmless, and the scan of the catalog finds orders in the old index.

The scenario `upgrade` builds the pinned commit from the checkout's history, and lets *its* `decant cluster up` make the schema, the files and the disks. The present code
then renders the files again and restarts each process. Unlike the other scenarios, its short form too allows no failed request. Without that commit it is skipped, and says so.

| form | requests | failed | moves | time |
| --- | --- | --- | --- | --- |
| short, 2 sites, before servers read on the bulk port | 21,500 | 0 | 92 | 114 s, and 38 s to build and start the old release |
| long, 4 sites of 3 nodes, likewise | 41,587 | 0 | 66 | 289 s |
| short, with servers that read on the bulk port | 17,405 | 0 | 53 | 92 s |

In the last run no move was promoted in the 24 s from the last node's restart to the last server's. All finished afterwards.
Going back is not tested, nor are TLS or several rings in this scenario.
