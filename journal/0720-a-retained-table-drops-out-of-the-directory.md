# A retained table drops out of the directory

**How it showed.** A variant of case `repair-skips-deleted-table`, in the simulator. A table was deleted with a long `retain`, and the next table of its name with none.
A repair of all tables then said `done` and had not read the retained one, so a site that lacked its rows would have exported it empty. The repair of a gap goes by the same list.

**Cause.** Repairs find tables by the directory, which has one row for each name. The purge of the later table erased that row.

**Fix.** The row stays until every table of the name is purged in every site. That is judged by facts that were just settled, so of two that finish at once, one sees the other.

**Test.** `RequestedRepairTest.itMendsARetainedTableThoughALaterOneOfItsNameIsPurged`, which also sees the row go in the end.

**Cost.** None. A row that an earlier version has erased is not written again: name such a table in the repair.
