# An import took a spoiled answer for no change

**How it showed.** An outside tester saw it ([1142](1142-the-stock-recipe-skipped-a-newer-keyspace.md)). A proxy spoiled the 200 of a batch that was stored, another batch was refused, and the import exited with 3: "nothing changed".

**Cause.** A failed batch counted as a possible change only if the client said so. An answer that cannot be read fails with another exception, which says nothing.

**Fix.** A failed batch counts as a possible change unless the client says that it was none.

**Test.** `ExitCodesTest.norIfTheAnswerToAnotherBatchWasSpoiled`. It failed without the fix.

**Cost.** If only the answer to a reservation was spoiled, the exit code is 1 where 3 would be true.
