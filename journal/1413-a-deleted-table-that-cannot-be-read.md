# A deleted table that cannot be read

**The problem.** [1375](1375-a-deleted-table-needs-its-dead-mirror.md): with its mirror dead, a deleted table could not be exported, and its retention ran out meanwhile. So did that of any deleted table whose one ring was down.

**Fix,** in three parts. Each serves a case that the others do not.

- Time counts only between two probes that every live storage has answered, 32 in a retention and at least one a minute. This alone saves the table if the ring comes back.
- A scan does without a dead mirror if the primary has kept its disks in this site, and no site is retired. It then has all that this site acknowledged or read, as any scan does. No site serves a mirror alone before every site knows of its promotion.
- `primaryOnly` reads the primary without that proof, which a stock ring or a reboot takes away. It is off by default, because it can lack a write: that was the silent loss of 1375's first try.

**An option that lost,** by reasoning: carrying the mirror into the primary at the deletion. It reads the whole table, and the mirror may be dead by then.

**Tests.** `StoriesTest.aDeletedTableIsExportedThough…` and the story `a-deleted-table-cannot-be-read-for-a-while` failed before. `a-deleted-tables-mirror-has-the-only-copy` still holds.

**Cost.** For each retained table and site, a read of one hash in each of at most 64 shards at each probe. An outage between two probes, or of other shards alone, is not noticed.
