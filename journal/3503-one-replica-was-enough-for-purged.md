# One replica was enough for `purged`

**Found by** a review of [3361](3361-a-node-cut-from-its-neighbours-stopped-purges.md), which caused it.

**Cause.** A purge had a rule of its own: one replica that succeeded made up for any that failed, even if it did not vote.

**Fix.** That rule is gone. As with carries and reopenings, a voting quorum must succeed if any replica fails.

**Cost.** With one replica dead and another cut off from its neighbours, a move stays at `dropped` until either is back.

**Tests.** `CutFromNeighboursTest.butAMoveIsNotPurgedWhileThatFailsAtTwoReplicas` failed before. The story `a-shard-is-reopened-though-one-replica-fails` is the test that 3361 lacked.
