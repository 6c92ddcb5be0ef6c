# A last copy was taken for a deleted document

**Found by** a review (K2, K3).

**How it showed.** A write survives only on a node that was given up, or on a disk that is put back later. The table collects meanwhile. The replica returns, leaves the row out of its carry, and purges it. So it did with any row below a floor of 0.4.0.

**Cause.** Once a collection's list is gone, nothing tells such a row from a document whose marker was dropped. An erasure has to drop the list, which has digests of the keys.

**Fix.** The row is still not served, as that could revive a document. But the node first saves it in `doubted/`, and logs `doubted-rows-kept`. Saving all that is withheld would undo an erasure at each old disk. So it saves only what the replica logged beyond the keeper's lineage: the rest was in the table, and has been deleted since.

**Cost.** Such a file may hold a document that was deleted after all, until an operator removes it. A damaged folder whose log is unreadable shows no row as doubtful.

**Tests.** The story `a-given-up-node-returns-with-the-last-copy-after-a-collection`. `an-old-disk-returns-after-an-erasure` checks that an ordinary old disk keeps nothing.
