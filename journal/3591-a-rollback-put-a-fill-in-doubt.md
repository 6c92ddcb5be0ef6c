# A rollback put a fill in doubt

**Found by** an outside test ([3417](3417-a-rollback-over-two-moves-stalls-an-erasure.md)), with no fault. Deleted documents were saved in `doubted/`, and the erasure waited for an operator.

**Cause.** What a fill had brought counted as having been in the table only if the table descends from the same copies. After a rollback it does not descend from those in between. The same goes for a mirror that the rollback has left at `mirroring`. A collection had heard these copies in full, but a voucher spoke only of logged rows.

**Fix.** A voucher also names the copy that its shard was filled from, and counts for every replica that was filled from that one. A flag would not do: a shard that was lost and filled again would vouch for its old disks. A reopened table is judged as before.

**Cost.** One more vector in a voucher. Those of earlier releases lack it, so a collection that they have heard can still end this way.

**Tests.** The story `a-rollback-over-two-moves-doubts-nothing` failed before. `ChainsOfMovesTest` plays random chains of orders with no fault, and allows nothing in `doubted/`. Two of 13 chains failed before, one of them on such a mirror. The case of 3417 passes.
