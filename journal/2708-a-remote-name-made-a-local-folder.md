# A remote name made a local folder

A review (1430, K69) noted that `backup nas:backups` writes a local folder, and that a row of totals in a CSV becomes a document.

**Cause.** Such a name was allowed, since a file may be named after a table.

**Fix.** A name of the form `host:word`, without an extension, is refused unless it begins with `./`. `reviews:2019` and `reviews:de.jsonl` are still local.

A row of totals is refused if its key is empty. If its key is `Total`, it is a record as the file has it, and a product may be called so too. Dropping it would be the guess that an import must not make.

**Cost.** Such a local name needs `./`.

**Test.** Without the fix this fails: `UsageTest.aMistakeSaysWhatToChange`.
