# A revert overruled other sites' later writes

**Found by** an outside test. Under a lag of 15 s, 97 of 100 patches and conditional puts that began after the answer were gone. A review added that two reverts on both sides of a cut would mix their points.

**Cause.** Only the revert's own site took note of it, and its rounds crossed those of the others.

**Fix.** The other sites yield to it, and refuse patches and conditions until they have its writes. Of two rivals one fails before it writes.

**Cost.** See [5200](5200-a-revert-claims-its-table-in-every-site.md).

**Test.** `JobsTest.anotherSiteRefusesPatchesUntilItHasTheRevertsWrites` and `ofTwoRevertsOnBothSidesOfACutOneFails`.
