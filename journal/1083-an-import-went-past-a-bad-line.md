# An import went past a bad line

**How it showed.** An outside tester of the clients found it, in the case `import-goes-past-a-bad-line`. Line 1 had an empty key. The import failed and named it, but had stored 1,749 of the 3,000 later lines. `--dry-run` had passed the file.

**Cause.** Only the server checked a key's length and a document's size, and several batches are under way at once.

**Fix.** The reader of lines checks both, and that the key can be UTF-8.

**Test.** `JsonLinesTest.aLineThatAServerWouldRefuseIsNotPassedOn`.

**Cost.** Each document is encoded once more. It was not measured.
