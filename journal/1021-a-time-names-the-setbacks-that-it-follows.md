# A time names the setbacks that it follows

**How it showed.** In the simulator, in three ways. Each needs most clocks of every site to have been ahead, and each left `replicatedUpTo` later than a stranded write.

- A part from before a setback arrived late by just that setback, as [0972](0972-a-time-that-stood-still-seemed-to-keep-up.md) had left open.
- A mover's note that a part had moved was held up. A server took over and noted a second setback with the same stamp, and lost the tie. A reader of 0972 had seen that.
- One site was set right, and another that could not hear it went on giving times. Those passed the highest time from before, which ended the setback. The author of this fix found that, and it needs no coincidence.

**Cause.** A site guessed from a part's value whether it had been given before or after a setback, and kept its guess in rows of their own.

**Fix.** Nobody guesses. A site's row in `site-clocks` has its time, and how far that has been set back in all. A mover's time is bounded by those rows, and takes their totals with it (`PassedTime`), through the cursors and into the part.
A site takes off its total, less what the part already follows. So it does not matter when a part arrives. Whichever of two writers of the row wins a tie, its time and total belong together, and the next writer finds any setback that is missing.
`ClockSetbacks` and the partition `agreement-setbacks` are gone.

**Tests.** In `AgreementTest`: `aPartFromBeforeASetbackStaysSetBack…` (3 of its 5 runs failed before), `soDoThoseOfASiteThatHasNotHeard…`, and `aWriteThatWasHeldUpUndoesNoSecondSetback` (2 of 7, as the bytes decide a tie).
They replace `ClockSetbacksTest`, whose first case is the run with 2 s. `PassedTimeTest` has the formats.
The shift in timing showed a race in the story `rollbacks-do-not-prune-a-retention`: a mover that woke could write the promotion early, and then the second copy is rightly not retained. Its traps now stay until the rollback has swept. It still fails without the rule that it guards.

**Cost.** A mover's time is now bounded by its own site's row too, which makes it up to 2 s older where there is no other site. Once a site has been set back, each part has one more row for it, and cursors and periodic repairs one more field.
Until then their bytes are those of 555dafc. Its movers cannot read that field, so after a setback in the middle of an upgrade their work waits. Its servers are not affected.
A setback that only `agreement-setbacks` knew of is forgotten, and no release had that partition.
