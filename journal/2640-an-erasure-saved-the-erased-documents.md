# An erasure saved the erased documents

**Found by** an outside test of the fix in 2630.

**How it showed.** With no fault, a move showed `erased` while its deleted documents lay in `doubted/`. An earlier copy had expired, and was purged only after the collection. An ordinary old disk with a retained copy did the same when it was put back.

**Cause.** `DoubtedRows` took all that an old copy had logged beyond the keeper's lineage for a possible last copy. But so is every write that went to both copies after a move's last carry. An expired copy or a cancelled mirror gets no markers, so it still has those documents.

**Fix.** What any replica has handed over was in the table, and is not saved. There are two ways to hand over:

- A collection hears the replica. It now records how far, in the catalog (`HeardCopies`).
- The replica is purged. Its record of the shard now keeps the vector of its seal, and a neighbour asks for that before it saves anything.

Saving only from salvaged and replaced folders would have been shorter, but destroys a last copy on a whole disk that is put back.

**Cost.** A lasting line of the catalog for each replica of an old shard that a collection hears, and a vector in each purged shard's record. Without such evidence a document is still saved. That happens if an earlier release heard or purged the copy, or if a disk is put back with a copy that no collection heard, and no neighbour in its site that purged it as a filled shard answers.

**Tests.** These stories failed without the fix: `an-expired-copy-is-purged-after-a-collection`, `a-cancelled-mirror-is-purged-after-a-collection` and `a-disk-with-a-retained-copy-returns-after-an-erasure`. The last showed nothing with one site. `a-given-up-node-has-the-last-copy-in-a-heard-shard` checks that a last copy is still saved.
