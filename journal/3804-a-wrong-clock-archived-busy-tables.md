# A wrong clock archived busy tables

**Found by** an outside test. A server whose clock was 40 days ahead proposed a busy table for `archive --idle 30d`. A table that was read through it was then never proposed.

**Cause.** Last uses were stamped and judged by one server's wall clock.

**Fix.** Both go by the median of that clock and two catalog replicas', as holds and tokens do.

**Cost.** None. A last use that a wrong clock has already put in the future stays until that time. A table with no use on record is still dated by its oldest order, which has one server's time.

**Test.** `BatchTest.aServersWrongClockMakesNoTableIdleAndKeepsNoneBusy`, which failed before.
