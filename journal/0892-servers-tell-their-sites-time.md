# Servers tell their site's time while no mover does

**How it showed.** `AgreementTest.clocksThatAreSetRightWhileNoMoverRuns…`, which was expected to fail ([0881](0881-no-right-clock-in-any-site.md)). All clocks were ahead, a cut stranded a write, the movers died and the clocks were set right.
"Sites agree up to" stayed later than the write. So it did at a server whose clock was right among others that were ahead.

**Cause.** Only a mover published its site's time, and noted its setbacks.

**Fix.** Each server reads that row every 2 s. When it has stood still for 4 s the server writes it, by the servers' clocks, and notes setbacks as a mover does. It stops when somebody else has written the row (`SiteClock.publishIfNoMoverDoes`).

**Tests.** That test, now for one to three servers and three moments, and `aServerWhoseClockIsRightAmongOthers…`. All fail without the fix.

**Cost.** One read of its site's catalog every 2 s for each server. No format changes.

## What no fix can reach

- **Nothing of the site runs.** A stop of 11 minutes in which the clocks go back by 10 gives every process the same readings as a stop of one minute with right clocks, after which the time must not move back. `…SetRightWhileNothingRuns…` is expected to fail.
- **A slew.** On Linux it slows the monotonic clock as much as the wall clock, so no process sees one go back against the other. It looks like right clocks in a shorter time. `clocksThatAreSlewedRight…` stands for it with steps of a second, and is expected to fail.

Both need most clocks of every site to have been ahead, and end when the cut does.
