# An undone move is shown as undoable

**This is open. Its fix was undone.**

**How it showed.** An outside tester saw a superseded move with `undoable: true`, whose cancel got `409 already-cancelled`.

**Cause.** The status asks only whether the old copy is there, and not whether a cancel would pass for a late repeat ([0663](0663-a-late-cancel-of-a-cancel.md)).

**The attempt,** 559c8f7d, asked both. But `undoable` is also how clients tell that a move's old copy is still kept. The outside check then failed, in seed 9601: it never expired such a copy, and waited for it in vain.
And a move whose rollback was itself rolled back showed `false`, though a cancel without a key was taken. The old bug is only a loud refusal, so it is the lesser. A second field would close it.

**Test.** `LateCommandsTest.aMoveIsShownAsUndoableOnly…` is expected to fail.
