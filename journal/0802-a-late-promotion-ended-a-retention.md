# A promotion that showed late ended a later move's retention

**How it showed.** Seed 3204409 at 354de141. A rollback overtook a move that was `consistent`, and was promoted. A mover that had been paused then wrote that move's promotion.
The rollback's old copy, which it was to retain, was purged at once. No write was lost.

**Cause.** A move's old copy was the primary below its rank. The late promotion made that the overtaken move's target, and nothing retained the copy that the rollback had really left.

**Fix.** A move also retains the primary that its writer knew, if a site has swept from that one.

**Test.** `MergeTest.aPromotionThatSurfacesLateDoesNotEndTheRetentionOfWhatALaterMoveSweptFrom`, which fails without the fix. The seed passes.

**Cost.** After such a race two old copies are retained, not one.

**Two gaps** that a reviewer found in this fix ([0978](0978-attacking-the-last-changes.md)) are closed too, each with a story that fails without it:

- A cancel of that rollback was refused as too late if the overtaken move's target had been purged. It now goes back to the copy that was swept from (`a-rollback-is-undone-after-a-late-promotion`).
- Rollbacks back and forth pruned the order that retained the second copy, which then went early. No order is pruned as idle while it retains one (`rollbacks-do-not-prune-a-retention`).
