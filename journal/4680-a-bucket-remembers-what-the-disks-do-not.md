# A clone is told by marks that its catalog lacks

## The problem

A cluster that is started from copies of another's disks has the same id, and so the same names in the bucket. `ClonedClusterTest` runs two simulated worlds on one bucket. Before the change it showed four wrong results:

- Either cluster deleted the other's archived objects when it moved or deleted a table.
- The clone pruned the original's last point of a table that only the clone had deleted.
- The clone goes on with the backups. A restore by time in the original took the clone's point, and a revert chooses in the same way.
- It also took the point of an unrelated cluster that had a backup of the same name.

## The options

Only the last was built.

| | why not |
| --- | --- |
| An object that names the owner's nodes | A clone in a network of its own has the same names and addresses. A cluster that has replaced its nodes has others |
| A veto between the tombstone and the deletion | Every deletion and erasure waits for it, and the objects go if the original is down or cut off just then |
| Heartbeats, and deletion once a stranger's have stopped | The clone's deletions stay due, so they happen at the original's first long outage. Each restart looks like a stranger for a while |
| **Marks that the catalog records first** | See its limits below |

Every 10 s each mover raises a count in the catalog, and then puts an object of that name. A mark that the catalog lacks is from another history. That needs no clock, and restarts, new machines and late puts cannot cause one. Nobody deletes such a mark, and while there is one, nothing else is deleted. Movers log `bucket-shared`, `DecantBucketShared` fires, and an erasure says what it waits for. A bucket without marks, as earlier releases leave it, objects to nothing.

A restore by time refuses a point of the cluster's own id that the catalog lacks, if there is a foreign mark or the catalog has a later point. It does not pass over it, as a cluster that was restored from old disks wants exactly that point. It also refuses if the latest point is another cluster's, and this one has an earlier one of that table ([4750](4750-a-review-of-the-last-changes.md)).

## What still binds

- **A cluster that is restored from old disks needs an operator,** who deletes the folder that the warning names. It is the same thing as a clone whose original is down, so any rule that ends by itself loses that original's objects. The simulator's operator does this only after a catalog has lost writes, and any other warning fails the seed.
- **The original must have put one mark since the copy,** within 30 s of the clone's start. A process deletes nothing in those 30 s. If the original stays off from before the copy, the clone is its plain restart, and deletes.
- Both clusters stop deleting, as neither knows that it is the original.
- A clone of the movers' memory too would put the same marks.
- A site looks only at its own marks, since other sites' records arrive late.
- Each mover makes three calls to the bucket and one write to the catalog every 10 s, and leaves a row in the catalog for each of its runs.
