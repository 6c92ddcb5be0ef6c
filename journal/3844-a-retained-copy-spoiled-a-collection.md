# A retained copy spoiled a collection

**Found by** an outside test, with no fault. A document was put during a move whose old copy was retained, and later expired or was deleted on a condition. After one more move, 6 of 6 collections of the idle table ended as `neverErased`.

**Cause.** Such a marker has its document's root, so heads cannot show that it covers it. The hearing wrote the old document to the source, which logged the marker that its fill had brought. That was beyond the baseline, so the marker was kept as a late one.

**Fix.** Before it takes its baseline, a site carries from the retained copies, as any late carry does. It goes on if that fails. A turn in each head would be exact, but would change what every comparison sends.

**Cost,** not measured. One more late carry from each replica of such a copy. One that is away for it and back for the hearing can still keep a marker, as can a copy that has expired and is not purged.

**Test.** `MarkerFloorTest.aRetainedCopyOfAnExpiredDocumentSpoilsNoCollection`, which failed before. The outside test now erased all 6, in one run.

**Still open.** A second outside test ordered the collection within 0.2 s of that copy's expiry, and 15 of 16 ended as `neverErased`. `MarkerFloorTest.norDoesOneThatHasJustBeenExpired` is expected to fail. No fix was tried.
