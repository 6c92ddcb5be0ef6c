# A move could collect beside old movers

**Found by** a review (K13).

**How it showed.** A mover of 0.4.0 leaves no list for absent replicas, so its collection can drop a write. Only the changelog said not to start one.

**Cause.** The check before a collecting move knew only of 0.3.0.

**Fix.** Processes of this release end their health key with another word, and a site that has found no other running says so with a greater stamp. Until all sites have, a collecting move gets 503. Nothing tells 0.5.0 from 0.4.0, and its servers have the bug of 2628, so it is refused too. As before, the note stays if an old process is started afterwards.

**Cost.** No new server orders a collecting move during a rolling restart from 0.5.0.

**Test.** `SilentSitesTest.noMoveCollectsWhileAnySiteRunsAProcessOfAnEarlierRelease`.
