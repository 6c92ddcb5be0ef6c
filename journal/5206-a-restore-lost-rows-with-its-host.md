# A restore lost rows with its host

**Found by** an outside test. A site restored into a placement that it did not store, and its host was retired. The restore ended well with 1,000 of 4,000 documents.

**Cause.** The checkpoint, and the fact that the table was whole, were the guest's, but stood for rows in the host.

**Fix.** A guest's checkpoint counts only until the next retirement. It serves the table once a barrier has passed and no site has left since it began.

**Cost.** A guest's restore waits for every site, and begins again after a retirement.

**Test.** `JobsTest.aGuestsRestoreLoadsAgainWhatWentWithItsHost`.
