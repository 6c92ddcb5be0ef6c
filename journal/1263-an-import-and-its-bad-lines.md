# An import mishandled bad lines

An outside tester saw all three.

| what | cause | now |
| --- | --- | --- |
| Of 3,000 good lines before a bad one, 2,500 were stored | the lanes' waiting lines were dropped | they are stored before the bad line is reported |
| A byte that is not UTF-8 gave exit 2 and no line, after documents were stored | the reader decoded ahead of the lines | each line is decoded by itself, and that one is a bad line |
| `"key": true`, or two keys, were taken | Jackson turns any scalar into text, and keeps a field's last value | a key is one string or whole number, also with `--key`, and there is one `doc` |

Other fields of a line are still ignored.

**Tests.** `ExitCodesTest.anImportStoresAllThatComesBeforeABadLineAndNamesIt`, whose six cases failed without the fix, and `JsonLinesTest`.

**Cost.** An import or a restore parses each line in an export's form once more. That was not measured.
