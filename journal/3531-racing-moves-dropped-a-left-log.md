# Racing moves dropped a part of a left log's record

**Found by** a review of [3325](3325-a-feed-passed-over-a-lost-log.md). A feed could then pass over a loss.

**Cause.** A mover read a group's vector, raised it and wrote it back. Of two such rows the store keeps one.

**Fix.** Each log has a row, whose stamp is its position. So the store does the merging, and the mover reads nothing.

**Cost,** not measured. A look reads a row for each log in place of one for each group, but now only for its segment's groups. Servers of 46c04512 pass over the new rows, so they tell of a loss only once they are upgraded.

**Test.** `FeedsAndReplicasTest.movesThatRaceKeepEachOthersLogs`, which failed before.
