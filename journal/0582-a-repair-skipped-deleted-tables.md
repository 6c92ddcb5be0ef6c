# A repair skipped deleted tables

**How it showed.** `repair-skips-deleted-table`: after a repair was done, the export of a table that had been deleted in a cut exited 0 with none of its 300 documents.

**Cause.** A requested repair read the live set of the table that has the name now, and a deleted table has none.

**Fix.** It reads every storage that a client can read: those of the current table, and of each deleted one that is still retained (`FullRepair.readable`).

**Test.** `RequestedRepairTest.itMendsATableThatIsDeletedAndRetained`.

**Cost.** A repair takes longer by the size of the retained tables.
