# No right clock in any site

**How it showed.** In the simulator, as what [0731](0731-a-whole-sites-clocks-claimed-writes-that-were-still-to-come.md) left of X12. With the servers' and movers' clocks 10 minutes ahead in every site,
"sites agree up to" and `replicatedUpTo` were later than a write that a cut had stranded. If those clocks were then set right during the cut, the false time stayed.

**Cause.** The answer is a time of day, and it could be checked only against the cluster's own clocks.

**Fix.** Whoever asks reads the answer by their own clock, so that is the clock to state it by.

- A caller may send its time in `Decant-Time`. The server works out the latest time that a repair could give now (`SiteClock.latestMicros`), and moves each site's part back by as much as that is ahead of the caller.
  The caller's time is from before the request, so a slow request only makes the answer older. The Java client, and so the command line, and the console send it.
- For every caller, a part that is later than that latest time counts as unknown: its clocks have been set back since.

**Test.** `AgreementTest.clocksThatAreAheadInEverySiteClaimNoWriteThatIsStillToComeByTheAskersClock`, and the first part of `clocksThatAreSetRightInACut…`, which failed before the second rule.

**Cost.** One more read for each status. With the header, the time is up to 4 s older, and older still by as much as the answering server's clock is ahead of its site's.

## No fix is possible for a caller that sends no time

Take two runs. In the first, all clocks are right, and at noon all step 10 minutes ahead. In the second, all are 10 minutes slow, and when they show noon they are set right.
Every process reads the same values from both of its clocks in the two runs, and gets the same messages, so it gives the same answers. That holds for the storage nodes too, and for clocks that were off from the start.
Five minutes later, R4 demands an answer of 12:12 or later in the second run. In the first it is 12:05, so that answer is false of a write at 12:06 that a cut strands.

To distrust every step forward would keep R3 in the first run only, and only until a restart. In the second it would leave the agreement 10 minutes old for good, and the simulator ends its runs in just that way.
`clocksThatAreAheadInEverySiteClaimNoWriteThatIsStillToCome` stays expected to fail. The storage nodes' clocks are not counted. They would help where they alone are right.

## What the attempt on clocks that are set back leaves

The second rule sees a false part only while it lies in the future. If a cut or a dead site holds it still until the clocks have reached it again, it is believed: the end of `clocksThatAreSetRightInACut…` is expected to fail.

Where the cluster restarts with the right time, nothing can tell this either: a stop of 11 minutes in which the clocks go back by 10 looks like a stop of one.
A process that runs through the step could measure it, and lower what was claimed before. Each part and each cursor would then have to say whether it is from before the step, and that changes two records which older movers must read. That was not built.

One more case is not covered: the answering server's clock is right, most others are ahead, and its site's movers are down, so that nobody publishes how far.
