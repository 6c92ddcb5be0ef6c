# A late answer could match a new request

**How it showed.** By reading. It has no case on real processes.

**Cause.** Cassandra numbers its messages from 1 in each process, and `ResponseVerbHandler` matches an answer to a request by that number and the peer alone. A peer that was paused, or holds its acknowledgements back,
answers the requests of a process that has since been killed, and sends those answers to its successor. If that has reached the same number, an old acknowledgement counts for a write that the peer has not got.

**Fix.** `Patches` makes a message's number the present microsecond, or the last number plus one if that is greater. The clock is the wall's as the process starts, and the steady one after that.
A forwarded write has room for only 31 bits of it, so a number comes again after 35.8 minutes.

A random first number would have been simpler, but leaves a chance at every restart. With the clock, a match needs an answer that is late by a multiple of 35.8 minutes, or a clock that was set back by just the length of the restart,
and then a request to that same peer in that very microsecond.

**Test.** `PatchesTest.aMessageIsNumberedByTheClock`, which fails without the patch.

**Cost.** A number takes up to five bytes in each message from the start, as it did in a process that had run for long. Nodes of the last release read it as ever.
