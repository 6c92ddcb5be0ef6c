# A setback outlived its cause

**How it showed.** In the simulator. One site's clocks were 10 minutes ahead, and were set right. With no fault left, that site then showed "sites agree up to" as 10 minutes old, against R4.

**Cause.** A setback ([0881](0881-no-right-clock-in-any-site.md)) was over for a part once that went back, or passed the highest time from before. But the other sites' clocks had held every part right, so none went back, and the highest time was 10 minutes away.

**Fix.** It is also over for a part that has moved since, waits for nothing, and is within 30 s of the site's time.

**Test.** `AgreementTest.theAgreementIsSoonRecentAgainAfterClocksAreSetRight`, now for one, two and three sites. The first two fail without the fix.

**Cost.** A part from before the setback would pass for a new one if it arrived late by just the length of the setback, and most clocks of every site had been ahead.
