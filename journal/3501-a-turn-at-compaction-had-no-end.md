# A turn at compaction had no end

**Found by** a review of [3360](3360-a-briefly-full-disk-stopped-replicas.md).

**Cause.** For ten minutes after a shortage of room, a database that stayed far behind kept the turn. A second one stayed halted, and RocksDB would stop its writes.

**Fix.** While two are far behind, a turn ends after a minute, also for the sake of one that had found no room. Each further turn is twice as long, so that a long compaction still ends.

**Cost.** The end of a turn throws the running compaction's work away.

**Tests.** `CompactionTurnsTest.twoThatStayFarBehind…` and `oneThatFoundNoRoomTriesAgain…` failed before. `RocksDisksTest.aReclaimerThatOnlyWaitsForFillsToEndKeepsNoTurn` is the test that 3360 lacked.
