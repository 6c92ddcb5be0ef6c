# A long deleted table's point was not found

**Found by** an outside test. After 1,000 later points, `--at now` answered `404 point-not-found` for a deleted table whose last point was still kept.

**Cause.** `PointFinder` stopped after 1,000 manifests, and refused as if it had seen all.

**Fix.** It looks at all of them. It reads up to 32 ahead while they are small, so that thousands fit into one request.

**Cost.** A mistyped table's name reads every manifest of the backup.

**Test.** `PointsTest.aDeletedTablesLastPointIsFoundBehindAThousandOthers` fails without it.
