# A status took back what was final

**Found by** outside tests.

## `neverErased` turned false again

**Cause.** A superseded collection that was on no mover's list counted as never erased. But a mover that had not heard of the cancel could still list it.

**Fix.** The list counts only once the move has mirrored. Before that it is never erased as soon as a later order is promoted, or has gone back behind it.

**Cost.** In a cut, such a move says `neverErased` only after the healing. One that loses to a rival collection, or to a deletion, says so even if its keys do go. By reading, a deletion that crosses the very step to `mirroring` can still show both answers in turn.

## `undoable` turned true again

**Cause.** A cancel that crosses a promotion names its own target as its source. Its status takes the real one from the promoted move, until that is pruned.

**Fix.** `undoable` goes by the copy that the cancel's sweeps name.

**Open.** They name only its id, so `from` still falls back to the target. Its shape would take a new field in a fact, or a search of the history for each status.

**Tests.** `SteadyStatusTest`. Two failed before, and the third is expected to fail.
