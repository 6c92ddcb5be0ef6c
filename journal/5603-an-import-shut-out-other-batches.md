# In a backlog, an import shut out other tokens' batches, and gave up itself

**Found by** an outside test. Another site was slow, so batches were paced. Beside a loader of 24 workers, an application with its own token lost 4 of 5 batches to 429. And 3 of 8 parts of a `doc import` ended with an error.

**Cause.** `ImportThrottle` had one line for all tokens' large batches, so a free place went to whoever asked most often. And the command counted each 429 against its eight tries, though it was only being paced.

**Fix.** Each token has a line, and the one whose last turn is longest ago goes next. A token with nothing waiting is always taken in. If its batch is refused after 8 s, the token keeps its place for the next try. `doc import`, and a restore from a folder, wait out 429, say so, and give up only when no lane has got any further for ten minutes.

**Cost.** An import against a server that refuses everything ends after ten minutes, and not after ten seconds. Up to eight batches of each token wait, within the room for batches.

In the case, all 41 of the application's batches now passed, the slowest in 1.7 s, and no import gave up.

**Tests.** `ImportThrottleTest.anotherTokenWaitsForOneTurn…`, `ExitCodesTest.anImportThatIsOnlyPaced…`, and the case `by-hand/an-import-shuts-out-other-batches`.
