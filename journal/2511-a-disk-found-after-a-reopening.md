# A disk that was found after a reopening split the sites

**Found by** an outside test. An operator reopened a table that both sites had lost, and then put one site's disk back. That site served 200 documents and the other none, through a repair that said `done`.

**Cause.** A fill's rows are in no log, and lineages are compared only between neighbours. They rightly differ between sites, so they cannot be compared in general.

**Fix.** The operator's word is on record. For the shards that it names, a repair and the audit that follows a put-back disk have each site's quorum copy from every replica whose lineage has more (`ReopenedShards`).

**Cost.** One more read of the site's catalog for each table of a repair or an audit.

**What is left.** The word is kept for seven days, and 0.5.0 recorded none. After that only the backstop levels the sites, within two weeks. A move whose fill begins before the audit has ended may keep the difference. Neither has a test.

**Test.** The story `a-disk-is-found-after-its-shard-was-reopened`, which breaks a promise without the fix.
