# An undone move was shown as undoable

**How it showed.** An outside tester saw a superseded move with `undoable: true`, whose cancel got `409 already-cancelled`.

**Cause.** The status asked only whether the old copy was there, and not whether a cancel would pass for a late repeat ([0663](0663-a-late-cancel-of-a-cancel.md)).

**Fix.** It asks both, by the cancel's own functions, and for a cancel with an idempotency key, as the Java client and the commands send.
`move expire` took `undoable` to mean that a superseded move's old copy is there. It now looks at the table's storages.

**Test.** `LateCommandsTest.aMoveIsShownAsUndoableOnly…`. It failed without the fix.

**Cost.** A move whose rollback was itself rolled back shows `false`, though a cancel without a key is taken.
