# An undone move was shown as undoable

**How it showed.** An outside tester saw a superseded move with `undoable: true`, whose cancel got `409 already-cancelled`.

**Cause.** One field stood for two things. The status asked only whether the old copy is there, and not whether a cancel would pass for a late repeat ([0663](0663-a-late-cancel-of-a-cancel.md)).

**A first fix,** 559c8f7d, made `undoable` ask both, and was undone. That field is also how clients tell that a move's old copy is still kept. The outside check failed, in seed 9601: it never expired such a copy, and waited for it in vain.
And a move whose rollback was itself rolled back showed `false`, though a cancel without a key was taken.

**Fix.** A move also shows `cancellable`, by the same tests as the cancel of a call with a key. The console, `move status` and `move cancel --dry-run` go by that.
`undoable` keeps its value, and is now described as what it has always been: the old copy is still there. So such a move still shows `undoable: true`, beside `cancellable: false`.

To answer the cancel with 202 and the earlier undoing was turned down: an operator who means it now would be told of success while the table stays where it is.

**Tests.** `LateCommandsTest.aMoveIsShownAsCancellableOnly…`, which replaces the test that was expected to fail, and `everyMovesStatusForetells…`. `ExitCodesTest.aDryRunOfACancel…` failed before.

**Cost.** One more field in a move's JSON, and in the Java client's `Move`. A client that wants to know whether a cancel is taken must read the new one. A server of an earlier release does not send it.
