# No right clock in any site

**How it showed.** In the simulator, as what [0731](0731-a-whole-sites-clocks-claimed-writes-that-were-still-to-come.md) left of X12. With the servers' and movers' clocks 10 minutes ahead in every site,
"sites agree up to" and `replicatedUpTo` were later than a write that a cut had stranded. If those clocks were then set right during the cut, the false time stayed.

**Cause.** The answer is a time of day, and it could be checked only against the cluster's own clocks.

**Fix.** Whoever asks reads the answer by their own clock, so that is the clock to state it by.

- A caller may send its time in `Decant-Time`. The server works out the latest time that a repair could give now (`SiteClock.latestMicros`), and moves each site's part back by as much as that is ahead of the caller.
  The caller's time is from before the request, so a slow request only makes the answer older. The Java client, and so the command line, and the console send it.
- When a site's time goes back by over 4 s, the mover that publishes it notes by how much, for each part of the agreement (`ClockSetbacks`). That site's servers move the part back by as much, until it has been given anew.
- A part that is still later than the latest possible time counts as unknown. That rule alone was tried first, and held only until the clocks had reached the false time again.

**Test.** `AgreementTest.clocksThatAreAheadInEverySiteClaimNoWriteThatIsStillToComeByTheAskersClock`, and `clocksThatAreSetRightInACut…`, which failed before the last two rules.
`theAgreementIsSoonRecentAgainAfterClocksAreSetRight` guards what they could break.

**Cost.** Two more reads for each status, and one every 2 s in each site, of a new partition that older processes ignore. With the header, the time is up to 4 s older, and older still by as much as the answering server's clock is ahead of its site's.
Nobody knows whether clocks that go back were ahead, or have become slow. So a dead site's `replicatedUpTo` moves back with every setback, and stays there.

## No fix is possible for a caller that sends no time

Take two runs. In the first, all clocks are right, and at noon all step 10 minutes ahead. In the second, all are 10 minutes slow, and when they show noon they are set right.
Every process reads the same values from both of its clocks in the two runs, and gets the same messages, so it gives the same answers. That holds for the storage nodes too, and for clocks that were off from the start.
Five minutes later, R4 demands an answer of 12:12 or later in the second run. In the first it is 12:05, so that answer is false of a write at 12:06 that a cut strands.

To distrust every step forward would keep R3 in the first run only, and only until a restart. In the second it would leave the agreement 10 minutes old for good, and the simulator ends its runs in just that way.
`clocksThatAreAheadInEverySiteClaimNoWriteThatIsStillToCome` stays expected to fail. The storage nodes' clocks are not counted. They would help where they alone are right.

## What stays while a site's movers are down

Nobody then publishes that site's time, or notes a setback, and a mover that starts later sees the setback less the time for which none ran. `clocksThatAreSetRightWhileNoMoverRuns…` is expected to fail.
The same holds for a server whose own clock is right among others that are ahead. If the servers restart too, no fix is possible: a stop of 11 minutes in which the clocks go back by 10 looks like a stop of one.
Servers that run through the step could note it themselves. That was not built, as each of them would have to poll the site's time. Clocks that are slewed back slowly are not noticed either.
It was built later: [0892](0892-servers-tell-their-sites-time.md).
