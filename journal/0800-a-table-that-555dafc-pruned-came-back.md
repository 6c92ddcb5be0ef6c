# A table that 555dafc pruned came back as retained

**How it showed.** `ExpiryTest.aTableThatAnEarlierVersionPrunedDoesNotComeBackAsRetained`, which was expected to fail. It is the rest of `purged-table-comes-back-as-retained` ([0662](0662-a-purged-table-comes-back.md)):
a catalog node that was long away brings back the facts of a table that was purged before the upgrade. The table was listed as retained for 30 days, and was empty.

**Cause.** 555dafc wrote no `Forgotten`, so those facts look like the facts of a table whose deletion was lost with its site. That one must be retained.

**Fix.** `LostDeletions` looks before it retains. An order is filed with one fact when it is given, and with all of them when it is pruned, by 555dafc too. If the highest order that came back is filed with all,
a higher one was purged in every site, and the deletion that stands in retains nothing. Files last 90 days. If there is none, every site is asked for the table's first row, and a table without one is not retained.

**Tests.** That test; `norDoesItIfSomeOfItsRowsComeBackToo`; and, for the other side, `anOldTableThatHasRowsAndWasNeverPrunedIsRetained`.

**Cost.** One more read between the sites for each lost deletion.

**What cannot be told.** If a node brings back both the facts and some rows after more than 90 days, nothing anywhere says that the table was purged. Those rows are then retained as a deleted table, since they may be the only copy of one.
