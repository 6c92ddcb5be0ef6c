# A missed purge was never made up

**How it showed.** `missed-purge-is-never-made-up`: a node that was down for longer than hints are kept held a purged copy for good.

**Cause.** Both purges ask only a quorum, and no repair reads a purged storage.

**Fix.** At the second purge the mover asks each of its site's replicas whether it still shows rows. For one that does, or does not answer, it stores a note in `missed-purges`.
Every 30 s it goes through the notes, writes the tombstones again for a node that has rows, and drops a note only when that node says it has none. A node that is still away costs one call, however many notes it has.

**Test.** `MissedPurgeTest`, and `ChangeLogContract.eachReplicaSaysWhetherItHasRows` for the real nodes' answer.

**Cost.** One more look at each shard on each replica, ten minutes after a purge. A new partition in each site's catalog, which older movers ignore.

**What stays.** Copies whose second purge an older version made are not looked for. Nor are those that come back on an old disk after every replica had said no. On rings that Decant does not run, single replicas cannot be asked.
