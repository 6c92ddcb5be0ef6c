# A promotion that showed late ended a later move's retention

**How it showed.** Seed 3204409 at 354de141. A rollback overtook a move that was `consistent`, and was promoted. A mover that had been paused then wrote that move's promotion.
The rollback's old copy, which it was to retain, was purged at once. No write was lost.

**Cause.** A move's old copy was the primary below its rank. The late promotion made that the overtaken move's target, and nothing retained the copy that the rollback had really left.

**Fix.** A move also retains the primary that its writer knew, if a site has swept from that one.

**Test.** `MergeTest.aPromotionThatSurfacesLateDoesNotEndTheRetentionOfWhatALaterMoveSweptFrom`, which fails without the fix. The seed passes.

**Cost.** After such a race two old copies are retained, not one.
