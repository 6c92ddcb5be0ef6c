# A write's last copy was purged unsaved

**Found by** a review ([2715](2715-leads-from-a-review-of-the-late-fixes.md)). Writing its stories showed more of the kind.

**How it showed.** After a collection, a returning disk left out a write that nothing else had, and did not save it in `doubted/`.

| what was wrongly taken for "it has been in the table" | the story, which failed without the fix |
| --- | --- |
| The vector of a replica that was sealed unfilled | `a-replica-that-was-sealed-unfilled-vouches-for-nothing` |
| A hearing, whose keeper then lost the row | `a-keeper-loses-what-a-collection-heard` |
| A neighbour's purge, likewise | `a-keeper-loses-what-a-purge-gave-it` |
| Any row that a fill had brought, though the shard had been reopened empty | `a-found-disk-has-the-last-copy-of-a-fill` |
| Any row of a damaged folder whose entry is unreadable | `RemainsSnapshotTest`, of the new check alone |

**Cause.** [2640](2640-an-erasure-saved-the-erased-documents.md) had two records, made by a mover and by a seal. Both said how far a replica had got, and neither what its carry rested on.

**Fix.** One record, `Voucher`, which only the carry itself makes. Like a receipt it names what the keepers had, and counts only while the table's marks still cover that. Only a filled shard makes one. All rows are in doubt if the table's lineage lacks a storage that filled the copy, or if damage hides the log. The records of 0.6.0 are not believed.

**Not chosen.** Raising the keeper's lineage would need no record at all, but a replica that missed the raise would compare the shard in full. "Save only after a recorded loss" misses old disks that show no sign.

**What is left,** by reading: the unlogged pieces of a fill that never ended are not saved.

**Cost.** A purged shard's record has two more vectors for each of its keepers. A hearing waits until the keeper's quorum agrees.
