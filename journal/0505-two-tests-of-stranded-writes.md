# Two tests of stranded writes are strict again

[0495](0495-the-last-check-again.md) found two tests that no longer showed what they once had.

- `aMoveCarriesAStrandedWrite…` had come to pass by the repair's rounds alone. The story `a-move-carries-a-stranded-write` puts the rounds off, shows that the write is still missing when the move is ordered,
  and gives the move the same 10 s. It breaks a promise without `settle-before-mirroring`. Unlike the old test it lets the load end, since a move no longer settles beside its load; `aStrandedWriteDoesNotWaitForItsTablesLoad` holds that deadline.
- The short `stranded-no-hints` passed without the comparison of the sites, as only its long form had the case that needs it. The short form now has that case too, and a build without the comparison failed it with lost writes.
