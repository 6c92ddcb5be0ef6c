# A collected deletion came back amid a rollback (K4)

**Found by** a review ([2638](2638-what-stays-open-in-moves.md)). All disks of an old copy were put back to before a deletion, after a rollback to it had begun. The document returned, and a read copied it to the collected copy too.

**Cause.** The vectors that a collection records of the older copies were compared once, at the rollback's first step.

**Fix.** They are proofs now, as in [2920](2920-a-switch-onto-old-disks.md), so no server reads a copy that does not cover them.

- Each step before the promotion voids the rollback, and the table serves again from the collected copy.
- If the copy is the primary already, it answers 503, and movers log `shard-lost`. No expiry, purge or new fill goes on from it. A rollback takes from it only what a late carry would, so the deletion holds. `repair reopen` accepts the loss.

**An option that lost,** by reasoning: writing a marker for each old row that the collected copy lacks. It needs no operator, but would delete a write whose last copy had just come back.

**Cost.** A source whose site loses two disks during a collecting move now refuses until the switch or a reopening, unless another site had seen all of its logs. A later rollback reads the proofs at each step.

**What the simulator lacks.** Its check of what a server *could* return does not know of proofs. It reports such a mirror if a server has its view cached, though a read is refused.

**Tests.** The stories `markers-lost-amid-a-rollback`, which was expected to fail in `AssumptionsTest`, and `markers-lost-after-a-rollback-back` and `-reopened`.
