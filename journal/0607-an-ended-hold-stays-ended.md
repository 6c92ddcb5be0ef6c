# An ended hold stays ended

**How it showed.** Case `ended-hold-returns-at-a-restart`: a hold was taken by a server whose clock was ahead. After it had ended, every mover that started took it up again in full.

**Cause.** A hold's row never went away, and a process that starts has only wall clocks to tell whether it is over.

**Fix.** Any process that has itself seen a hold for its whole length, by its monotonic clock, writes that it has ended. The server that took the hold does so at its end, so no mover is needed.
The end takes the stamp after the hold's, and a new hold skips that one, so a late end cannot cancel a later hold. A process whose wall clock merely says that the hold is over writes nothing.

**Test.** `BatchTest.aHoldThatHasEndedStaysOverForAMoverThatStartsLater`, with the server dead and with the movers dead.

**Cost.** A write or a few for each hold. If no server or mover outlives a hold, and clocks are wrong, it is served once more, and then ended for good.
