# Routine calls and thousands of shards

On 500 one-core machines with 70,000 tables, a group had about 5,600 shards and a node two replicas. During a batch of 5,000 moves the loops of three slow machines lagged by up to 20 s, healthy disks were declared failed, and clients got 503 for ten minutes. A profile of one had 58% in the unpaced workers: 30% looked for deadlines, of which there were none, and 26% measured shards. That callers' retries piled these jobs up in front of the streams' reads is inferred, not seen.

**Deadlines.** Movers poll each group every 10 s. A poll sought in every shard that had been written, and every twentieth in all. Skipping through the index cannot help, as each shard's part lies between rows. Now a commit that changes a deadline marks its shard, as does any ingest, and a poll looks only at marked shards. The first poll of a run looks at all.

**Sizes.** Inventories ask for none. Surveys of tables ask for all, from each process that takes one, and a survey that failed is not reused. Plans, seating and admission ask table by table. Now a call that finds over 32 slightly changed shards takes their last sizes, for up to 10 minutes. Slightly means by at most 64 KiB or an eighth of the shard. All else is measured afresh, and callers share what is measured while they wait.

Both take turns on one worker for each replica, at most 64 shards at a time. One queue for the whole node would let a hung disk hold up the other replicas.

`ManyShardsTest` counts the scans. Nothing was measured again on many machines.

**Left as it is.** Inventories and the backstop go through all records on the loop, but only in memory. "A write does not end" takes 60 looks, half a second apart, at one call into RocksDB, and the loop has no part in it. But it does not ask why the call waits. Lack of CPU could cause it, as compactions run at a low priority, and threads of the idle class call RocksDB too. The test that reads use would not tell that from a hung disk, since the writer sleeps in both cases.
