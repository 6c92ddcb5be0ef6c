# Attacking the checks of disks

A reviewer who wrote none of 0860 to 0868 read them beside Cassandra's source, and tried some on real nodes.

**What broke.**

- A change in a short pause led to a wrong answer, so 0864 is undone: [0870](0870-a-change-in-a-short-pause-was-excused.md).
- Another file's data that keeps its time is believed: [0871](0871-another-files-data-with-its-old-time.md), fixed in part.
- An only node refused its own failed write: [0872](0872-an-only-node-refused-its-own-failed-write.md), fixed.
- That a stalled node is silent for all its shards or none (0863) had no test. It now has one that is expected to fail. To be silent shard by shard would put a look-up into every read between nodes, and was not tried.

**What held, by reading only.**

| attack | why it fails |
| --- | --- |
| a sound SSTable differs from its written checksums | every component is flushed before the writer opens it, and none is opened early. Only a scrub rewinds a writer, and one that does is not compared. Names are never used twice. An aborted writer is never opened, and a stream's abort waits for the file that it is finishing |
| a compaction that is aborted, or killed at any step of its commit, counts as damage | all inputs or all outputs are there at each step. An abort lists the inputs again, and no other compaction can take an output before it is listed |
| a deadlock | whoever holds the marker waits for no flush, and never takes the inventory |
| a pause or a collection silences a node | it is one tick, however long |
| two slow disks silence two nodes | each hears that the other is unfit, within a second or so. A read's two counts never nest |
| an old or shortened change log is believed | its marks become unknown, or its rows are logged again |

One read that takes 10 s on a sound disk does silence its node until it ends, if two others can take its place. That is as designed.

**The changed tests.**

| test | verdict |
| --- | --- |
| `DiskWatchdogTest.aNodeIsSilentOnly…` | the same four demands |
| `InventoryKeeperTest` | as strict, and now runs on the patched classes, as a node does |
| `GroupCommitTest` | the same wait and flush, moved into `StorageEngine.start` |
| `WriteFloodIT` | stricter. The 181 MiB that were measured are far from its limit of 512 |

`power-loss`, its control and `power-loss-undoes-compaction` are played by CI. `CONTRIBUTING.md` now says how to play the cases in `by-hand/`.
