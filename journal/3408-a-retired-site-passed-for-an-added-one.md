# A retired site passed for an added one

**Found by** an outside test. `site add --wait` waited for any state but `joining`, and so exited with 0 once an operator had retired the site.

**Fix.** It fails unless the site is `active`, at no cost.

**Test.** `ExitCodesTest.aWaitForANewSiteFailsIfThatIsRetired`, which failed before.
