# An SSTable that Cassandra failed to open was left out

**How it showed.** Case `unopened-sstable-is-skipped`: one `open` failed at a start. Cassandra logged "skipping table" and went on, the node counted as intact, and all 100 documents were 404.

**Cause.** The handler of disk errors did not know the path that Cassandra gave it. To mend that would not have been enough: Cassandra opens SSTables on an executor, which swallows any other exception without a word.

**Fix.** The node checks the outcome. Before the commit log is replayed, every finished SSTable in a table's folder must be open, and every file of the inventory (0521) must have outlived Cassandra's tidying.
If not, the node starts again as damaged. The file is set aside only if it fails at that start too, since the failure may pass, and the file may hold the last copy of a row.

**Test.** `InventoryKeeperTest.anSSTableThatCassandraHasNotOpenedIsNoticed`.

**Cost.** One more listing of each table's folder at a start.
