# An outage used up a deleted archive's retention

**Found by** an outside test.

**How it showed.** An archived table was deleted with a retention while its bucket was away. It was purged though it could be read at no moment.

**Cause.** The retention's probe scanned one hash, which no block has, and so needed no bucket.

**Fix.** The probe also has a quorum read a block of each shard, and fails while an object is known to be bad.

**Cost.** Three small reads for each shard and probe. The retention of a table with an object that nothing can mend ends only when an operator ends it.

**Test.** `BadObjectsTest.anOutageDoesNotUseUpADeletedTablesRetention`.
