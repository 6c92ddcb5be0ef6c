# An import said that nothing had changed

**How it showed.** An outside tester of the clients read it. If one lane's batch went unanswered and another's was refused, the import ended with 3, which promises that nothing changed.

**Cause.** Only a batch that was answered counted as a write, and only the first lane's failure was looked at.

**Fix.** So does any lane's batch that may take effect. The import then ends with 1.

**Test.** `ExitCodesTest.anImportIsNotRefusedIfAnotherBatchMayHaveBeenStored`, which got 3 before.

**Cost.** None.
