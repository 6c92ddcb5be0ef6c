# A rollback waited for a word that did nothing

**Found by** a review of journal 2634's fix. A rollback from retired sites, whose target every site had lost, stayed at `created` and asked for `repair reopen`. That gave up nothing, though a later copy was whole.

**Cause.** The target was restored at `created`, and `reopen` looks only at live copies.

**Fix.** What is left is gathered in place of each skipped carry, from `mirroring` on.

**Cost.** The gathering is repeated at each later step. Receipts make that cheap.

**Test.** The story `a-rollback-from-a-retired-site-finds-its-copy-lost`, which never ends without the fix.
