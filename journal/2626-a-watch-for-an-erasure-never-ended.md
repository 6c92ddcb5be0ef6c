# A watch for an erasure never ended

**Found by** an outside test: `watch-erased-never-ends`.

**How it showed.** `move watch --erased` waited for ever for a cancelled move. So it did for one that was rolled back, or had to keep a marker.

**Cause.** A move's status could not tell "not yet" from "never". Being superseded does not say it: a later plain move does not end an erasure.

**Fix.** The status has `neverErased`, and the watch then exits with 1. It is true if the erasure has found a marker, if the table is going back to an earlier copy, or if the move is superseded and on no mover's list.

**Cost.** One more read for the status of a superseded collecting move. Against a server of 0.5.0 the watch waits as before.

**Test.** `CommandLineIT.aMoveCollectsInPlaceAndIsWatchedUntilItIsErased`, and the case above.
