# A bulk port computed the hello of a caller that had gone

**How it showed.** A reader of an earlier fix saw it in a crowd of a thousand, and [0950](0950-a-crowd-used-up-the-budget-before-any-got-in.md) left it open.

**Cause.** A caller's hang-up lies behind its hello in the socket, and nothing read that far before the hello was computed.

**Fix.** As each turn begins, `StrangerInput` looks past all that has arrived, for a millisecond. If the stream ends there, it closes the connection.

**Test.** `WireTest.theHelloOfACallerThatHasGivenUpIsNotComputed` was expected to fail. It now allows only the 8 handshakes of 32 that had begun. With the look taken out by hand, it fails. The crowd of 0950 was not measured again.

**Cost.** A millisecond for each turn of a TLS handshake, and a buffer of 8 to 16 KiB until the caller has authenticated.
