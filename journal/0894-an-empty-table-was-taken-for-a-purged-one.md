# An empty table was taken for a purged one

**How it showed.** In `ExpiryTest.anEmptyTableThatNoPurgeCanHavePrunedIsRetained`. A table's deletion was lost with its site, its last order had no file, and it had no rows. It was not retained.
By the code, a first write that a server acknowledged just after that look, before it heard of the next table, would have been purged at once.

**Cause.** [0800](0800-a-table-that-555dafc-pruned-came-back.md) took every such table for one that 555dafc had purged.

**Fix.** 555dafc pruned a table only after a purge of a later one of its name. Without such a purge the table is retained. With one, every site has long since stopped writing to it, so the look at its rows holds.

**Test.** That test, which fails without the fix. **Cost.** None.
