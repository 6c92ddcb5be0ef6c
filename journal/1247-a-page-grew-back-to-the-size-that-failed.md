# A page grew back to the size that had failed

**How it showed.** Seed 5101647 of 386aab14: four minutes after its faults, a purge had not ended. Its rings could send only one row in a page.

**Cause.** A page that failed was halved, and the first that then worked made the next eight times as large. So every page failed twice first, and some of those failures take a timeout.

**Fix.** After a failure the size does not grow for 16 pages.

**Test.** `AdaptivePageSizeTest`, which failed before. The seed passes with the fix, but that also shifts its run.

**Cost.** After a passing failure, 16 pages are smaller than they could be.
