# A repair was done beside a lost object

**Found by** an outside test.

**How it showed.** A repair ended while one site could not read an archived table, which the other served.

**Cause.** A repair went by logs and marks alone.

**Fix.** An operator's repair has every site list the table's objects, and waits until the bad ones are mended. The barriers of backups and of a change of home do not.

**Cost.** A repair of archived tables fails in an outage of their bucket. It does not find changed bytes that nobody has read yet.

**Test.** `BadObjectsTest.aRepairEndsOnlyOnceEverySiteCanRead`.
