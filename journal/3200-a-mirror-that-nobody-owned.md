# A mirror that nobody owned

**Found by** the simulator ([3014](3014-a-retired-sites-mirror-is-never-erased.md)).

**How it showed.** A move said `erased` with its documents in a mirror whose order only a retired site had. A write that had reached no other copy was never read either.

**Cause.** Rows and the record of their owner travel in different streams. An erasure passed over a storage without that record.

**Fix.** Rows travel with a `Provenance`: their table's name, and the storage that theirs is filled from. If no site knows a copy, a mover records it as an *orphan* of its source's table. Its rows are carried like any late ones, and it is purged with its source. Its id may rank above a later collection, so it counts as being of its source's age. Otherwise its purge would revive what that had dropped.

If even that gives no owner, the move ends as `neverErased`.

| not chosen | why |
| --- | --- |
| Go by the name | A table that was created in the retired site would give its rows to another of that name |
| Have every site record the owner before a fill | No site could fill in a cut |
| Purge whatever no catalog knows | A lost record would destroy a table |

**What is left.** Nothing deletes rows that cannot be placed: those that an earlier release sent, and those of a table that only the retired site had. Two stories failed to make the latter, as a new table took no write before every site had it. By reading, an erasure does not wait for a dead node that alone has heard of an orphan.

**Cost.** About 40 bytes and the name for each shard with rows in a batch between sites, before compression, and in each copy's record. Not measured.

**Tests.** `AssumptionsTest.anErasureCoversAMirror…` and the story `an-orphan-that-outranks-a-collection-revives-nothing` failed before. `StrayCopiesTest` checks the refusal, and its wish for an erasure is expected to fail.
