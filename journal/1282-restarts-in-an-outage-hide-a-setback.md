# Restarts in an outage hide a setback

**This is open, and no fix is possible.**

**How it showed.** An outside tester of [1250](1250-every-process-checks-that-its-sites-time-keeps-up.md) found it, in the case `restarts-in-turn-hide-a-setback`. All clocks were 100 s ahead, and were set right while a site's catalog was down. Its mover and then its server restarted before the catalog was back.
`replicatedUpTo` was then 39 to 67 s after a write that the site lacked.

**Why it stays.** Servers and movers store nothing but in the catalog, so those who saw the setback could not leave it to their successors. These find the old row and their own clocks. So they would after an outage that was shorter by the setback, with clocks that were always right.
In that run the time is true, and must be shown. It is the case of [0892](0892-servers-tell-their-sites-time.md) in which nothing runs. A disk for each server would narrow it, and was not built.

**Test.** `AgreementTest.clocksThatAreSetRightInAnOutage…` is expected to fail.
