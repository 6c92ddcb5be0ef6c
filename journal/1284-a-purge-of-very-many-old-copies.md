# A purge of very many old copies

**How it showed.** Seed 5138112 of 631821c8: four minutes after its faults, a table still had old copies. One purge had ended after 241 s, and the next was under way.

**Cause.** Moves and cancels had left that table 61 old copies, and the purge had to gather them. It took one after another. That seed's rings send two rows in a page, so each copy began with pages that failed, some after 2 s.

**Fix.** Eight copies are carried from, gathered and erased at once. Each has its own proof and checkpoints, and none is erased before all are carried. Each still finds its own page size.

**Test.** `OldCopiesTest`. Sixty copies took 388 s where each call is slow, and 155 s with two rows in a page. They now take 78 and 28 s.

**Cost.** A row that the target has lost may be carried from up to eight copies, where the first used to do.

A reviewer found `OldCopiesTest` stricter on time than the seed that it replaced, but narrower. It now also reads its documents back. It still has no cancelled mirrors.
