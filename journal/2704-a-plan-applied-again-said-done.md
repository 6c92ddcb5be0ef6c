# A plan that was applied again said "done"

An outside test applied a plan, rolled it back, and applied it again with `--wait`. That exited with 0, and the table was where it began.

**Cause.** The same plan gives the same batch, and the command showed that batch's old counts as its own result.

**Fix.** `apply` says when its batch is an earlier one. It fails if that was rolled back or cancelled, or if it has ended and a table no longer has the shape that its line asks for. So does its dry run. A wait for a batch that was rolled back fails, and a pause, resume or cancel of one that has ended says that it changes nothing.

**Cost.** A repeat of a finished plan reads each of its tables once.

**Test.** Without the fix this fails: `CommandLineIT.aPlanThatIsAppliedAgainSucceedsOnlyWhileItsTablesAreThere` and `aBatchIsRolledBackAndExpired`.
