# Repeats of a restore were mistaken, both ways

**Found by** two outside tests. A repeat with its key got 409 once a later point had ended. And the same restore with a new key said "is restored" of a table that had been emptied since.

**Cause.** Calls were compared only by the point that they found.

**Fix.** A key is looked up first, and its creation is taken if its point fits the request. A time must not have been past at the first try, as any other finds the same point again. Another key joins a restore only until the table is served.

**Cost.** A repeat without a key gets `409 table-exists` once the table is whole.

**Test.** `JobsTest.aRestoreOfTheLatestPointIsRepeatedAfterALaterOneAndShowsWhichItTook` and `anotherCallJoinsARestoreOnlyUntilItsTableIsServed`.
