# Refused puts failed a point

**Found by** an outside test of [5111](5111-one-unreadable-table-delayed-every-point.md). A store refused puts for under six minutes, and the point ended as `failed`, without the table that had changed.

**Cause.** A get was taken for proof that the bucket works.

**Fix.** The proof is a put, of one small object under the backup's name.

**Test.** `PointsTest.aBucketThatRefusesOnlyPutsDelaysAPoint`.
