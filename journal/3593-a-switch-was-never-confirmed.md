# A switch was never confirmed

**Found by** a review. A move that the next one followed closely never showed `promotedEverywhere`.

**Cause.** A site confirmed an overtaken promotion only if it had yet to switch, or a batch waited. The next move could come between the switch and its confirmation.

**Fix.** It also confirms if the table is moving on. After a cancel or a rollback the old copy is needed again, so `false` is right there.

**Cost.** The next move waits for that confirmation, as it did for an overtaken switch.

**Test.** `FollowedPromotionsTest.itComesToBePromotedEverywhere…` failed before.
