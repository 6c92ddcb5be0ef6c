# A move overtook a repair, which then said "done"

**How it showed.** After a retirement, a repair should spread the retired site's writes that only some sites have. In `repair-done-falsely-after-retirement` a move was promoted meanwhile. The repair was done, and the sites still differed.

**Cause.** The repair read the storages that were live when it began. That is enough for the remaining sites' writes, which a move takes to every site, but not for a retired site's.

**Fix.** Once a site is retired, a requested repair reads a table's facts again at its end, from every site, and goes on with any storage that has joined.

**Test.** The story `a-move-overtakes-a-repair`. Without the fix, one site does not find the write after the repair is done.

**Cost.** After a retirement, one more read of the catalog for each table of a requested repair, and one more pass for a table that moved meanwhile.
