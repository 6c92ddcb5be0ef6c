# A purged table comes back

**How it showed.** Case `purged-table-comes-back-as-retained`. A catalog node that had been away brought back the pruned facts of a purged table. It was listed as retained, and exported empty.

**The cause.** Pruned facts that return are harmless only if a finished order outranks them. No order outranks those of an earlier incarnation.

**The fix.** Before earlier incarnations are erased, every site gets the fact `Forgotten`, and the merge ignores all incarnations before it. To keep each deletion for good would have grown with every use of the name.
The prune also took an incarnation without a deletion for ended. It now waits until each is deleted and purged.

**The tests.** The story `a-purged-tables-facts-come-back`, and `MergeTest.theFactsOfAForgottenIncarnationMeanNothing`.

**The cost.** One row for each name that was used again, and one more round between the sites when it is pruned. A new kind of fact would have made 555dafc refuse the table in an upgrade,
so the row is a waiver of no order, which that ignores. Names that 555dafc pruned have no such row. If their facts come back, they are retained as in 0661, and then purged.
