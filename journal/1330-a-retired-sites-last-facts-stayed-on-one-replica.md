# A retired site's last facts stayed on one replica

**How it showed.** An outside tester of [1240](1240-a-retirement-left-its-last-writes-where-they-were.md) saw it by reading. A site deletes a table or revokes a token, the write reaches one replica of another site, and the first is retired.
In the simulator the table was then not deleted, and "sites agree up to" went on. Any later read that asks that replica would delete a table that had been in use since.

**Cause.** The retirement's repair read tables at every replica, but the catalog only at quorums.

**Fix.** It first reads the catalog at every replica: tokens, placements, limits, open orders, the lists that `MetadataRepair` settles, and each table's facts. That comes before any table, so it does not wait for days of reading.
The audit record and the files of past orders are left to quorums, as before.

**Tests.** `RetirementRepairTest.aDeletionOnOneReplica…`, `…aRevocationOnOneReplica…` and `…theAgreementWaitsForEveryReplicaOfTheCatalog`, which all fail without it. `MetadataStoreContract` has the new read.

**Cost.** One more reading of the catalog after a retirement, and of its lists each time that this repair is taken up again. While a node of the catalog is down, the repair does not begin or resume.
