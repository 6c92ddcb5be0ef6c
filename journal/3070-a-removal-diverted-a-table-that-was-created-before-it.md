# A removal diverted a table that was created before it

**Found by** a review of which promises have a test, in the first run of a new test for P21.

**How it showed.** On four sites with no fault, a table was created on a placement in one site, and got 202. The placement was then removed in another site. That got 202 too, and the table was made on another placement. This breaks P6. No write was lost.

**Cause.** A removal looks for tables, closes the placement, and looks again. Only the second look asked every site. In between, a mover saw the placement closed and sent the creation elsewhere (0900), so the second look found nothing.

**Fix.** Both looks ask every site, and the local kind of survey is gone. An order that overlaps a removal is still turned away.

**Cost.** One more read of every site's open orders for each removal. In a cut, the removal of a placement that holds tables gets 503, where it got 409. It needed every site anyway.

**Tests.** `PlacementTest.aRemovalTurnsAwayNoCreationThatWasAnsweredBeforeIt` and `BatchCases.anotherSiteCanUseANewPlacementAtOnceAndThenItCannotBeRemoved`. Both failed without the fix.

**What was left.** P21 and the manual said that a refused removal leaves the placement closed. That was only ever so if the second look refused it. To close first would make it true, but a mistaken `placement remove hot` would then divert and refuse creations, with a 4xx, which must change nothing (D2). So the manual now says what happens, and the list of promises names the conflict.
