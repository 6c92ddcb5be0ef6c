# A served table showed no primary

**How it showed.** It was left open by [0830](0830-a-served-table-was-not-found.md): a site that lost the only record of a creation's promotion showed no primary until its mover wrote that again.
A story that was written for this fix showed worse. If a move had been ordered meanwhile, no mover drove the creation any more. The move found no primary, copied nothing, and was `consistent` without an acknowledged write.

**Cause.** "No primary" was taken for "never served".

**Fix.** Since [1220](1220-a-site-served-a-table-that-it-could-forget.md), the other sites' confirmations of COPIED are all that such a promotion needs, and they survive the loss. Whoever finds them and no primary writes the promotion first (`FirstPromotion`):
a server before it shows or changes the table, and a mover before it works on a later order. If the server cannot write, it answers 503. A promotion under a later order is a ghost, which the merge already allows.

**Tests.** `StoriesTest.aTableWhoseCreationsPromotionIsForgottenStillShowsItsPrimary` was expected to fail. The story `a-forgotten-table-is-moved` breaks a promise without the rule.
Two stories of [1001](1001-a-backup-left-out-a-served-table.md) would now have mended the table by looking at it. One deletes it before the loss, and the other refuses that write, so that both still meet a table without a primary.

**Cost.** A look at a new table may write two facts. Requests for documents still get 503 until a mover or such a look has promoted it.
