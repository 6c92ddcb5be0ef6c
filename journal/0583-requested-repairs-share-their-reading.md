# Requested repairs share their reading

**How it showed.** In seeds 307994, 309890, 314038 and 72000845, a requested repair missed its 4 minutes behind 76 to 143 others.

**Cause.** Each request read all its tables for itself, 16 at a time and at one shared pace.

**Fix.** A mover reads the same tables for at most two requests at once. The others wait, and then go together under one new id, which names their checkpoints.
The id is made after all of them were asked for, so nothing that was read earlier can pass for theirs. Each request's row in `repair-readings` names it, so that another mover goes on from there. The limit of 4 minutes stays.

**Test.** `RequestedRepairTest.aHundredShareTheirReading`. `noneRestsOnWhatWasReadBeforeItWasAskedFor` and `aSharedReadingGoesOnWhereItsMoverLeftIt` guard what sharing could break.

**Cost.** A new partition in each site's catalog, which older movers ignore. A third request waits until one of two readings has ended.
