# A key was forgotten if its call had changed nothing

**How it showed.** An outside tester saw it by reading. A deletion's retry got 404, and its first try, which had been held up, deleted the next table of that name. A creation that got 200 made the table anew when it was repeated after a deletion.

**Cause.** An idempotency key was kept only in the order that its call gave, and these calls give none.

**Fix.** Before it answers, such a call files its key beside the pruned orders, with the incarnation that it was about. A repeat of the deletion gets 404 again, and one of the creation gets `table-deleted` once that table is gone.
A deletion that names its table by `id` needs no note.

**Test.** The story `a-call-that-changed-nothing-is-repeated`, which fails without the fix.

**Cost.** One more read for each creation with a key, and each deletion with a key and no `id`. A row, kept for good, for each that changed nothing.
A deletion that got 404 only because its site had not yet heard of the table needs a new key. Servers of earlier versions neither write nor read the note.

**What stays.** The note reaches other sites only by replication and hints. A site that has missed it obeys the repeat: `StoriesTest.aCreationThatFoundItsTableInACut…` is expected to fail.
To give it to every site first would make these calls fail in a cut. That was not tried.
An outside tester also showed that a creation which got `409 table-exists` leaves no note, so its repeat after a deletion makes the table. `StoriesTest.aCreationThatWasRefused…` is expected to fail. To note it too was not tried.
