# Reading the files that people have

**The problem.** Tests from outside showed that `doc import` read only plain JSON Lines, and called all else "not one JSON object". Without `--key` it dropped the fields beside `key` and `doc`, and it said nothing of repeated keys. `doc export` wrote JSON Lines under any name, and `backup s3://…` made a local folder named `s3:`.

## Options

| question | chosen | not chosen, and why. None of these was built |
| --- | --- | --- |
| How to go on after a bad record | A buffer keeps a record's bytes, and each record gets a Jackson parser of its own | One parser for the file cannot go on after a mistake. Splitting at lines cannot read pretty-printed JSON |
| Where a broken record ends | By its indentation. In an array, or in many lines without any, the import stops | At the next `{`: an object inside it would be stored as a document |
| What `--rejects` holds | The bytes as they were, so that they can be mended and imported. Causes go to stderr | JSON with line, cause and text cannot hold bytes that are not UTF-8 |
| CSV's types | Every value is a string | Guessing turns `007` into 7 |
| CSV as an export | Refused | Documents have no fixed columns, and would not come back as they were |
| gzip | Commons Compress | The JDK's reader ends silently after a member if the next has yet to come through a pipe, or is damaged |
| Repeated keys | 64 bits of a hash for each key, up to a bound | A set of the keys takes about ten times the memory |
| URLs | Refused, by one converter for every path | An upload needs each provider's credentials and client |

## Speed

The command, one server and one node shared three cores of a machine whose load average was over 100, so the spread is wide. Three runs each, in turns, in seconds of wall time. The large file has 200,000 documents and 170 MB, and the small one 100 documents.

| command | 8daf97dd | now |
| --- | --- | --- |
| import, small | 1.1, 1.5, 1.8 | 1.0, 1.1, 1.4 |
| export, small | 1.3, 1.3, 1.6 | 1.1, 1.2, 1.4 |
| import, large | 21.6, 24.1, 31.1 | 20.9, 21.1, 31.4 |
| export, large | 7.5, 9.2, 12.5 | 7.1, 8.8, 10.7 |
| reading alone (`--dry-run`), with `--key` | 4.5, 4.8, 6.0 | 4.4, 4.6, 4.7 |
| reading alone, an export | 7.9, 9.4, 10.0 | 5.5, 5.6, 8.5 |

The large export took 9.9 to 11.0 s of user CPU before, and 11.1 to 11.4 now. In one run each, the same documents took 21.2 s to import as CSV, 10.0 s to export as `.json.gz`, and 17.8 s to import from that.

## What was wrong at first

Of 189 other spellings of five sample files (CSV, JSON Lines, an array, a plan and a topology), one was misread: CSV with a space after each comma kept those spaces in its values. The header now decides that. A row of totals still becomes a document, as nothing tells it from data, and a title above the header is refused.

Of 39 more files, tried from outside, these went wrong. A key's field was not found if its name was written with an escape from `\ud000` on, as Python writes much of Korean. In a TSV that quotes nothing, two of the values' own quotes joined three rows into one document, with exit 0. An archive or UTF-16 under a misleading name was blamed on its first record, and with `--rejects` pieces of a zip were stored. And `backup nas:backups/day1`, `\\nas\share` and an empty path all wrote locally. `nas:backups` still does, as nothing tells it from a file that is named after a table.
