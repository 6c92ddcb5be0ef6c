# An overtaken confirmation voided a rollback

**How it showed.** `BatchTest.noSiteHearsOfAnOvertakenConfirmation…`. A batch's move with `retain=0s` was promoted, and east had not confirmed that. A rollback was accepted in east during a cut, and its hint was lost.
East then confirmed the promotion for the batch's sake, and its mover died. West had every confirmation and no rollback, and expired the old copy. The rollback was void, and the table stayed on the target. No write was lost.

**Cause.** Until [0901](0901-a-batch-waited-for-a-later-move.md), a site that knew of a later order did not confirm, and so held back the expiry. But that confirmation is an ordinary one to a site that has not heard of the later order.

**Fix.** The table's facts are settled in every site before it is written.

**Test.** That one.

**Cost.** Such a confirmation needs every site, as the batch's end and the later order do.
