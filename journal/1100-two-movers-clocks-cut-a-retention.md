# Two movers' clocks cut a retention short

**How it showed.** An outside tester of the core found it, in the case `slow-movers-cut-a-retention`. One mover in each of two sites was 25 hours behind. 16 tables were deleted and 16 moved, with `retain=24h`, and the slow movers were killed. Within 25 s, 3 tables and 1 old copy were gone; in a second run, 2 and 5.

**Cause.** A retention began by the wall clock of the mover that confirmed the promotion, and ended by that of whichever mover looked later. So [0202](0202-no-one-clock-ends-a-retention.md) was wrong that a clock can only make it longer. A fast mover that took over in each site did the same, and so did setting slow clocks right.

| option | |
| --- | --- |
| begin by the latest, and end by the earliest, of a site's clocks | Not built: it still fails when all of them jump, and clocks may show any time |
| **count monotonic time only, and keep a checkpoint in the site's catalog** | No wall clock takes part |

**Fix.** `RetentionTimer` counts from when the site has confirmed the promotion, for spared copies too. It stores the count as a row's stamp, so the highest wins, and the next mover goes on from that. Checkpoints come after 1, 2, 4 … seconds and then each minute, so that movers which keep restarting still get to the end. The wall clock now only gives the estimate in a move's status.

**Tests.** `RetentionChecker` took a site's word that the time was over. It now compares that with true time, for deletions too. The stories `slow-clocks-are-set-right-in-a-retention` and `fast-movers-take-over-a-deleted-table` failed before. `ExpiryTest.aRetentionEndsThoughNoMoverRunsForAsLong` covers the checkpoints. The tester's case now says `ok`.

Two tests of `ExpiryTest` need many retentions to be over at once. One had its movers down meanwhile, and the other relied on all counts beginning anew with each move. Both now pause the movers instead, and assert the same.

**Cost.**

- A retention is longer by the time for which none of a site's movers runs, and at each takeover by the time since the last checkpoint. That is about a minute at most, since [1093](1093-a-long-step-lost-a-retentions-count.md).
- If the checkpoint is lost, with the site's catalog or after 14 days without a write, the next mover counts from zero. So it does for a retention that was under way at the upgrade from 555dafc. `decant move expire` still ends a move's at once.
- One small write a minute in each site for each table that retains something.
- Movers of 555dafc go by their wall clocks until they are upgraded.
