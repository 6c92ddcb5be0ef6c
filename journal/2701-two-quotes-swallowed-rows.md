# Two stray quotes swallowed rows

An outside test imported a file with `|` between its values and no quoting. `"Best ever` and `24"` paired up, the rows between were dropped, and the command exited with 0. It also suspected that a tab at the edge of a header gets into the keys, which was so.

**Cause.** The guard covered only tabs, and only if every joined line had all columns. And the first separator by which the stripped header was the key's name was taken, which for one named column was always the comma.

**Fix.** `StrayQuotes` holds for every separator, until the file shows that its writer quotes: by its header, or by a value of one line with a separator inside. Under tabs and bars, a value with both a line break and a separator is refused. Prose has commas and semicolons, so there it takes three lines that are each a whole row. The separator is now the one that gives the most columns.

The first form dropped the whole guard once a file had shown that it quotes. An outside test joined two programs' rows with tabs, which 0.5.0 had refused, and lost rows. So under tabs and bars, lines that are all whole rows are always refused.

Two stray quotes on neighbouring lines of a file with commas still make one record. Those bytes are just what RFC 4180 prescribes for a common value, `"Hello\nworld, again"`, so nothing can tell the two apart.

**Cost.** A rare well-formed file is refused until it has commas and a quoted header, which the message says.

**Test.** Without the fix this fails: `DocumentSourceTest.twoValuesOwnQuotesSwallowNoRowsUnderAnySeparator`, `norDoTheySwallowARowThatIsShort` and `aTabAtTheEdgeOfAHeaderGetsIntoNoKey`.
