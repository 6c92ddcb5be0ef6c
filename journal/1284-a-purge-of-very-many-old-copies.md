# A purge of very many old copies

**This is open, and costs only time.**

**How it showed.** Seed 5138112 of 631821c8: four minutes after its faults, a table still had old copies. One purge had ended after 241 s, and the next was under way.

**Cause.** Moves and cancels had left that table 61 old copies, and the purge had to gather them. It takes one after another. That seed's rings send two rows in a page, so each copy began with pages that failed, some after 2 s.

**To try.** Gather several at once, or let one purge's passes share a page size. Neither was tried.

**Test.** `SeedsTest.aPurgeThatGathersVeryManyOldCopiesEndsInTime` plays that seed, and is expected to fail. It is no story, so a change to the protocol can hide it.
