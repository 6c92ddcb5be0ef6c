# A move passed on what only a found disk had

**Found by** an outside test: the further move of `disk-put-back-after-reopen-splits-the-sites`, which journal 2511 left open.

**Cause.** Only the shards that an operator's word names were levelled. Each site fills a move's target from its own copy, and no word names that target. Nor is there one after seven days, or from 0.5.0.

**Fix.** Lineages differ between sites in their positions, but seldom in the storages that they name, and a fill hands those on. A repair also levels each shard whose replicas differ in that.

**Cost.** A repair reads each shard's marks once more in every site. Where the sites rightly filled from different storages, it compares the shard once between them, unpaced.

**What is left.** Without a word this takes a requested repair, or the backstop. A refill from a copy whose lineage names the same storages is not noticed without one.

**Test.** The story `a-table-moves-on-with-a-found-disks-rows`, which breaks P1 without the fix.
