# A driver that wakes

**How it showed.** Case `cancelled-batch-moves-tables`: a mover that was paused in mid-round woke after its batch had ended as cancelled, and moved 384 tables.
Case `woken-mover-loses-track-of-batch`: it took a batch back, and never told the moves that another mover had ordered of a resume or a cancel.
The new tests showed a third form: an order that the sleeper was about to write outranked its successor's, and moved the table a second time.

**Cause.** A driver trusted its memory of the items, and of the operators' wish, for as long as it believed that it owned the batch.

**Fix.** A pause can fall between any look and the next write, so each of a driver's writes is now harmless when late.

- **Turns.** A driver writes a new turn, and then reads the items. It stores an item as moving, looks whether the turn and the wish are still the same,
  and then orders the move. So a successor knows of every move that can be ordered, and a driver that wakes starts afresh.
- **Orders.** An order begins `queued`. The mover that would let it out looks at its batch first (`BatchGate`), and cancels it if the batch is cancelled or has ended.
  A move's id is now drawn before the table's facts are read, so an order that was held up loses to those given meanwhile.
- **Pauses.** A batch writes a move's count of toggles from its own count, so a late pause is below the resume that followed it.
- **Reports** are stamped by turn, and one of a batch that has ended is above all others.

**Tests.** In `BatchTest`: `aDriverThatWakesAfterACancelMovesNoTable` and `aDriverThatWakesAfterTheEndMovesNoTableTwice`, each with the pause at many different calls;
`aDriverThatWakesSteersTheMovesThatAnotherHasOrdered`, `aPauseThatLandsAfterTheResumeStopsNoMove` and `anOrderThatSurfacesAfterItsLineWasRefusedMovesNothing`.
Random runs now pause movers at a batch's calls (`TargetedFaults`), and `BatchChecker` demands that no move begins after its batch has ended.

**Cost.** One read for each move of a batch, and one for each round that orders any. A new row for each plan, which earlier versions ignore.
Which of two racing orders wins still goes by clocks, but [0721](0721-a-second-order-for-one-request.md) keeps the late one from moving the table again.
