# Every cut began a reading of the tables

**How it showed.** `repair-done-falsely-after-retirement` no longer reached its point: "the writes reached the second site too". With three sites or more, each cut of 20 s had every site begin to read its tables for every other,
at the periodic repair's pace, though no log had a gap and nobody had asked.

**Cause.** The stand-in for the periodic repair ([0880](0880-a-dead-site-stopped-every-full-repair.md)) keeps its own record of runs, so it was due at once, even while the repair that it stands in for was resting.

**Fix.** On a ring with change logs it begins once the absence has lasted as long as that rest, an hour. The stand-ins for rounds, gaps, requests, the catalog and rings without logs begin as before.

**Test.** `DeadSiteTest.anAbsenceShorterThanThePeriodicRepairsRestHasNoTableRead`, which fails without the fix. `thePeriodicRepairFindsWhatASiteHasLostUnnoticed` is unchanged. The unchanged case says ok again, with the repair still running when the move is promoted.

**Cost.** While a site is away, what no log lists waits up to an hour longer unless a repair is asked for. A mover that starts counts the hour anew.
