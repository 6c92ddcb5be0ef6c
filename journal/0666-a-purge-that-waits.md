# A purge that waits

**How it showed.** Case `held-purge-blocks-a-new-table`. In a hold, a deleted table's purge waited, and the next table of that name got no primary until the hold ended.

**The cause.** A mover took no step for a name while any task of that name ran. A purge may wait for a hold or a dead ring, and does not notice that it is superseded.

**The fix.** A purge, or any task of an earlier table of the name, that takes over a second goes on aside, and gives up its turn. It is not started again while it runs. That is as safe as a second mover.

**The test.** The story `a-purge-waits-for-its-ring`, for a new table and for the next move.

**The cost.** Purges that wait no longer count among a mover's 2,048 turns.
