# A hold that nobody has timed

**Open, and no fix is possible** that does not end other holds early.

**How it showed.** `BatchTest.aHoldThatNoProcessOutlivedStaysOver`. A server whose clock is a day ahead takes a hold of 10 minutes, and every server and mover dies at once. They start 11 minutes later, and serve the hold once more.

**Why it cannot be fixed.** Take a second run, in which they start again at once, while every wall clock is set forward by 11 minutes. The catalog holds the same rows in both runs, and every wall clock shows the same.
A steady clock tells nothing, since it begins with its process or its machine. So whatever the processes do in one run they do in the other, where the hold has 10 minutes left.
That holds for the nearest thing to a fix too: to let the server that took the hold end it by its own wall clock. A row's time to live goes by a node's wall clock. Nodes time a hold, but they can die with the rest.

So one of the runs must be wrong. A hold that is served twice delays background work once, by its length, and is then ended for good. One that is cut short lets that work loose on the clients that it was to protect.

**Tests.** That one, which is expected to fail, and the second run: `aHoldThatNoProcessOutlivedGoesOnThoughEveryClockJumps`.
