# A clock that refused a retirement

**How it showed.** By reading, and then in a test on the simulator's clocks. A retirement is refused while a site that remains is silent. A site whose clock was over 30 s behind always counted as silent.
One whose clock was an hour ahead counted as heard for an hour after it was cut off, so an order that cannot be undone was taken.

**Cause.** The server compared the time in that site's report with its own clock.

**Fix.** A report whose time is not within 30 s, either way, proves nothing. The server then watches for up to 9 s, and any new report counts as news.
A stale report from a fast clock still passes in the minute in which the true time goes by it. The order then waits, which is safe.

**Test.** `SilentSitesTest`.

**Cost.** A refusal takes 9 s.
