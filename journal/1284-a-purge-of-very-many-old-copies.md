# A purge of very many old copies

**This is open, and costs only time.**

**How it showed.** Seed 5138112 of 631821c8: four minutes after its faults, a table still had old copies. One purge had ended after 241 s, and the next was under way.

**Cause.** Moves and cancels had left that table 61 old copies, and the purge had to gather them. It takes one after another. That seed's rings send two rows in a page, so each copy began with pages that failed, some after 2 s.

**To do.** Eight copies are now erased at once. `StepCarries` still carries and gathers them one after another.

**Test.** Both cases of `OldCopiesTest` are expected to fail. Sixty copies took 388 s where each call is slow, and 155 s with two rows in a page.
