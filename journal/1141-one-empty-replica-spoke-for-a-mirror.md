# One empty replica spoke for a mirror

**How it showed.** An outside tester of the fix of [1132](1132-a-refill-forgot-the-loss.md) found it, in the case `one-empty-replica-speaks-for-the-mirror`. A fill loaded 50 documents to two replicas, and the source lost its disk with the catalog. Only the third replica was up when the fill began again. The move was cancelled, and **all 50 were purged**, in 2 of 2 runs and not in the control.

**Cause.** A fill asked for the mirror's footprint, which is the median of whichever replicas answer.
It also trusted a source of which *most* replicas had their first disks. But a load reads just one, and that may be the one that was lost.

**Fix.** A fill that finds no marks judges each replica of the source by itself **[refill-proves-nothing]**. It keeps the mark of one that has its first disk, or whose first log is still whole.
It keeps the others only if every replica of the mirror answers, and has no row.

**Tests.** `StoriesTest.aCancelKeepsAWriteThatAForgottenFill…` has the write on one replica, with none, one or two of them silent, and on two that are silent. `a-refill-forgets-the-loss-of-one-replica` has the second cause. Each lost the write before the fix.
`a-fill-begins-beside-a-dead-replica` shows the other side. The tester's case is not in the project, as it needs rings of two sizes, and was not run again.

`a-lost-sites-write-reaches-only-one-replica` caught its rule only if the load happened to read another replica: in 4 of 9 seeds after this change. Its load now brings nothing, and it does in all 9.

**Cost.** Only where a replica of the source cannot show its past, as when it has rebooted, or 555dafc made the table:

- The fill asks each replica of the mirror once.
- If one of those is silent then, a cancel carries from the mirror, so it needs the destination. If the site cannot vouch by most of its disks either, the cancel gathers, and its purge waits until every replica is back or replaced. The move itself does not wait.

A quorum of empty replicas will not do, since a load that fails may reach only the third. To tell a first fill then would take a record that outlives both the source and the site's catalog.
One in the other sites would stop every fill in a cut, and one on the mirror's nodes was not built.
