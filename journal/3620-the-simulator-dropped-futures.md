# The simulator dropped futures

**Found by** a review ([3416](3416-costs-runs-and-leads.md)).

**Cause.** Both guards against dropped futures left out `sim/`, which had 50. What was thrown at the end of such a chain was never seen. Among them were the claims of agreement, each node's answer to a call, and the gentle stops.

**Fix.** Each now ends in `Answers.detach`, `Async.detach` or `Async.whenEnded`. A story no longer tells a bug as "outcome unknown". Error Prone and `DroppedFuturesTest` cover `sim/`.

**Cost.** None. Seeds 1 to 300 and the stories had hidden nothing.

**Test.** The build, which named those 50, and `SilentFailuresTest.aFailedCheckOfAnAnswer…`.
