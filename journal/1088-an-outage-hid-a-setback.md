# An outage of the catalog hid a setback

**How it showed.** An outside tester of the fix of [1021](1021-a-time-names-the-setbacks-that-it-follows.md) found it, in the case `setback-while-the-catalog-is-down`. All clocks were 70 s ahead, and were set right while one site's catalog was down for half a minute. That site then gave a `replicatedUpTo` 20 to 28 s after a write that it lacked.

**Cause.** A mover compared the time with its site's row as that was written, so it noted the setback less the outage. The code before 1021 did so too.

**Fix.** Every mover remembers when it saw the row change, by both of its clocks. Once its own wall clock has gone back, it counts the row as having run on since. It does not do so otherwise, as the servers' heartbeats are stale after an outage too, and each would pass for a setback.
A mover that starts during the outage has seen nothing, which is the README's known issue of a site where nothing runs.
That was too narrow, and [1250](1250-every-process-checks-that-its-sites-time-keeps-up.md) replaces this fix.

**Test.** `AgreementTest.clocksThatAreSetRightWhileTheCatalogIsDown…`. All four runs failed before.

**Cost.** Every mover reads that row once a second, and not only one in each site.
