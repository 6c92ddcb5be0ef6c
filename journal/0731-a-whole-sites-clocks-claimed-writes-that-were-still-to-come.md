# A whole site's clocks claimed writes that were still to come

**How it showed.** In the simulator, as what [0585](0585-a-fast-clock-claimed-writes-that-were-still-to-come.md) left of X12. With all of one site's servers and movers 10 minutes ahead,
"sites agree up to" and that site's `replicatedUpTo` were later than a write that a cut had stranded. One wrong source of time does that to a site.

**Cause.** A mover checked its clock only against those of its own site.

**Fix.** Every 2 s one mover of each site stores the time that half of its site's clocks have passed, in `site-clocks`. A mover speaks for no later time than any site has passed (`SiteClock`).
While a site's row stands still, the reader adds the time that goes by, so a cut does not lift the bound, and a dead site does not stop the clock.
A site that is slow now holds back the others' parts. The agreement is the oldest part, and so was held back by that site before.

The times in cursors can now go back further, so `SiteBySiteRepair` compares two cursors of one log by their positions.

**Test.** `AgreementTest.aSiteWhoseClocksAreAllAheadClaimsNoWriteThatIsStillToCome`, which fails without the other sites' times. `aSiteWithoutMoversDoesNotHoldBackWhatIsSaidOfTheOthersWrites` guards what the fix could break.
On a real cluster of two sites, with one's servers and mover set 10 minutes ahead, both sites' `replicatedUpTo` stayed 2 to 12 s behind the true time.

**Cost.** A new partition in all sites' catalogs, which older movers ignore, with one write every 2 s from each site and one read in each round. The time is up to 2 s older.
A mover that starts while another site's movers are down takes up that site's time where it stopped, so its own site's `replicatedUpTo` goes back until they return.

**What stays.** If most clocks are ahead in every site, no server or mover knows the true time: `clocksThatAreAheadInEverySiteClaimNoWriteThatIsStillToCome` is expected to fail. A site that has never told its time, as before its upgrade, bounds nothing.
