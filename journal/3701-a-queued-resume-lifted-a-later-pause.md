# A queued resume lifted a later pause

**Found by** an outside test of [3401](3401-late-tries-undid-operators-commands.md). In a cut, a resume waited behind eight orders for its table. Its client gave up, resumed elsewhere, and paused again. Five seconds later the first try lifted that pause.

**Cause.** A server asks whether the client is still there before the table's line, in which a call may wait 20 s.

**Fix.** A pause and a resume skip the line. It only spares one server's clients a race, and pauses settle any race by themselves. The other calls in it name what they act on, or cannot be undone.

**Cost.** Pauses that are sent at once can pass a move's limit by their number, as they could through several servers.

**Test.** `LateCommandsTest.aResumeDoesNotWaitBehindSlowOrdersUntilItLiftsALaterPause`, which failed before.
