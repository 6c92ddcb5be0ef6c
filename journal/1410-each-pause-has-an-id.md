# Each pause has an id

**The problem.** [1377](1377-a-pause-lost-to-a-resume-that-had-not-seen-it.md): pauses shared one count, so a resume lifted a pause that it had never seen. A pause of a move that already looked paused wrote nothing at all, and was lost in the same way.

**Fix.** Every pause by hand is a fact with a random id, also if the move looks paused. A resume writes one fact for each pause that it has seen. A batch's wish is a third kind, with its number.
A batch that is paused again gets a new wish, which outranks a resume that is still on its way. The counts of 8daf97dd are converted as they are read.

**Options that lost,** by reasoning and without being built. A count for each site needs no limit on pauses, but a site that has lost its catalog's disks uses a count again, and an old resume then lifts the new pause.
A partition of their own would not trouble old processes, but old movers would ignore the pause, and each look at a table would take two reads.

**Beside 8daf97dd.** A process of that release answers 503 for a table with a fact that it cannot read. So none is written while one is known to run: each site's reporting mover lists them in `old-processes`.
The first guess was a field in the sites' reports, but old processes refuse a report with an unknown field.

**Tests.** `LateCommandsTest.aPauseInASiteThatIsCutOff…`, `BatchTest.aPauseOfAPausedBatch…`, `PausesTest`, and `SilentSitesTest.aSiteIsUpgraded…`.

**Cost.** One more read and write in each site every 3 s, and two reads for a pause or a resume. A site that has not heard of a pause may still write the move's next step, but none after it.
