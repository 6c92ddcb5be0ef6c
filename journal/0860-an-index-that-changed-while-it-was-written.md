# An index that changed while it was written was believed

**How it showed.** By reading (0529). A byte of an index or filter that changed before the SSTable was finished went into its checksums. The node would then say for good that rows are not there, and vote with that.

**Cause.** The checksums were taken from the files, on Cassandra's notice of a new SSTable. That notice comes after the commit, when the inputs may be gone, and after reads have begun.
A compaction of the catalog was even read while it was written, with no check at all. A load took the checksums that travel with it from its files too.

**Fix.** `WrittenChecksums` takes them from the bytes that Cassandra hands to the file, and compares the files with them when the writer opens the SSTable. Its indexes are checked from the first read, and no SSTable is opened early.

- If they differ, the flush or compaction has not committed. The node starts again in the same process, as after a kill, and has lost nothing. To fail only the flush would leave its memtable for ever.
- A load is compared in the same way before it is offered. The node that takes it checks it once more after the table has opened it, and before it is shown. A load that differs fails, and is made again.

Reading the data through, and looking each key up, would have needed no patch. It would double the cost of every flush and compaction.

**Tests.** `WrittenChecksumsTest`: a row index that changes under its writer, and each component of an SSTable that is written as a load is. The second look at a received load has no test. On a real node it refused a load whose row index was changed as it was linked in, and the move went on.
A real node whose row index was changed during a flush started again, and came back by itself.

**Cost.** Three more of Cassandra's classes are patched. A CRC for each page of an index as it is written, and a received load's indexes are read once more, from the page cache.
