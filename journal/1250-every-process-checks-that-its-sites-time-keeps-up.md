# Every process checks that its site's time keeps up

**How it showed.** An outside tester of the fix of [1088](1088-an-outage-hid-a-setback.md) found it, in the case `by-hand/outage-still-hides-a-setback`. All clocks were 90 s ahead, and were set right around an outage of a site's catalog.
If the mover's clock was set right only after the outage, or the mover restarted in it, `replicatedUpTo` was 21 to 28 s after a write that the site lacked.

**Cause.** The outage counted only if the mover that writes the site's row had seen its own clock go back in it. That was the fourth rule about who must see a setback, and when.

**Fix.** One check replaces those rules (`SetbackDetector`): a site's time plus its setbacks must keep up with every monotonic clock. Each server and mover compares each new row with the last that kept up, and adds what it lacks, whoever wrote it.
The second to look finds nothing lacking, so a setback counts once. A server also takes the lag off its answers before it is noted.
A row that is made of stale heartbeats lags too. So one that is late by the reader's own wall clock counts only when five in succession have lagged.

Adding up each process's own steps back was the other idea. It would count a setback once for each process, and miss a machine that reboots with a right clock.

**Tests.** `AgreementTest.anOutageHidesNoSetbackFromASiteWhereAnyProcessRuns`: 5 of its 9 runs failed before. `anOutageIsNoSetback` guards what the check could break.

**Cost.** No more reads, and no format changes. While a site's row is over 4 s late, its servers give a time that is older by that and 4 s more.
Heartbeats that stay stale for 10 s after an outage pass for a setback, which makes a dead site's `replicatedUpTo` earlier for good. That errs on the safe side.

**What stays.** A step takes a heartbeat and a round to reach the row, and the answer is ahead until then. A server that started in the outage must wait for another's note, which can take five rounds.
