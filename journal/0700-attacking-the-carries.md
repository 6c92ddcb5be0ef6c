# Attacking the carries

A reviewer who wrote none of [0500](0500-a-move-promoted-an-emptied-copy.md) to [0505](0505-two-tests-of-stranded-writes.md) tried to break them.

**What broke.** All of it is fixed.

- A held move could no longer leave a dead source ([0701](0701-a-held-move-could-not-leave-a-dead-source.md)).
- Two other timings of an emptied mirror gave stale reads ([0702](0702-a-mended-mirror-was-not-pushed.md)).
- A cancel on a full ring never purged ([0703](0703-a-carry-waited-for-the-room-of-its-own-purge.md)), and the last carry ignored a hold ([0704](0704-the-last-carry-ignored-a-hold.md)).
- A later move could overtake the last carry, and purge without it ([0705](0705-an-overtaken-purge-skipped-its-last-carry.md)).

**What held on real processes.** None of these lost a document or gave a 404.

| cluster | what was done |
| --- | --- |
| three sites of one node | 300 held moves, one of 120 MB. The destination was destroyed in every site. 200 were cancelled, and their clients could write 13 s later. 100 were released, and promoted once the ring was back, empty |
| one site of three nodes | 555dafc left two held moves, one of 200 MB, and two retained copies. After the upgrade one left its dead source in 11 s. Then a whole ring was emptied under a promotion, a rollback and an expiry |
| the same | A table of 240 MB was moved twice, and both later copies were emptied. An expiry carried it back from the first, throttled. After 42 s the ring was emptied again. The carry resumed, noticed, and started over |
| the same | A server registered while one catalog node was down, and was paused. The other two lost their disks. The catalog stayed shut for the lease |

A ring that loses every disk in every site has lost its keyspace too. Its moves wait, with a `NullPointerException` for a reason, until `decant init` is run again.

**What held in the simulator.** The stories of the carries were told with three and four sites. 3,000 seeds ran with two to four sites, and with the losses in moves several times as frequent.
One failed, by the simulator's own fault: its last repair was asked of a site whose half-written retirement had just surfaced. Another site did that repair.

**The tests that had been changed.** Each story of a new or sharpened rule was told without it, and breaks a promise in the way that its head says.

| test | verdict |
| --- | --- |
| `a-server-falls-behind-the-log`, `two-creations-race`, `a-promotion-surfaces-under-a-cancel` | stricter: they add a read or a fault, and keep every check |
| `a-repair-ends-between-two-sweeps` | as strict. Its copy without logs catches `compare-sites`, and another story still does with logs |
| `a-mirror-is-emptied-after-its-fill` | its longer wait is before the move, and it still fails without its rule |
| `MoveStateMachineTest`'s held move | as strict, with facts that a real move has |
| `RepairClaims` | the same for every fault that it knew. It excuses a storage for good once that was emptied, which is more than is needed |
| the short `stranded-no-hints` | stricter |

**What stays open.** If a site loses the only record of its promotion, and the destination is dead during the cancel, the writes that only the destination holds are not read until it is back
([0501](0501-a-cancel-purged-a-forgotten-promotion.md)). `StoriesTest.aForgottenPromotionIsReadAfterACancelWhoseDestinationIsDead` shows it, and is expected to fail.

By reading only: the push after a loss names its checkpoints after its step. If a large mirror is emptied a second time during that push, the other sites get some rows only by the repair or by their own carry.

**Not tried.** Four sites, or several sites of three nodes each, on real processes.
