# A pruning went on after its schedule had ended

**Found by** an outside test. The only point of a deleted table went 15 s after `backup unschedule` had answered. A longer `keep` came too late in the same way.

**Cause.** A pruning read the schedule once, before it read every manifest.

**Fix.** It reads the schedule and the open jobs from every site before each 128 deletions, and stops at any change. Deletions that are under way by then cannot be called back.

**Cost.** Those reads.

**Test.** `PointsTest.aPruningStopsOnceItsScheduleHasEndedOrKeepsLonger` fails without it.
