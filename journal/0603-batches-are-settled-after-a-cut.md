# Batches are settled after a cut

**How it showed.** Case `paused-batch-runs-on-in-other-sites`: a batch that was paused during a long cut stayed `running` in the other sites.

**Cause.** The catalog's hints had expired, and nothing settled the list of batches until the batch ended.

**Fix.** `MetadataRepair` settles it with the other lists, after each cut and every ten minutes. The catalog's other shared partitions of operators' wishes, placements and limits, settle themselves.

**Test.** `BatchTest.aPauseInALongCutReachesTheOtherSites`.
