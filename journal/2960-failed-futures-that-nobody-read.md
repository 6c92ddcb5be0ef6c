# Failed futures that nobody read

**Found by** a review, and left open by 2667. What the last `whenComplete` or `thenRun` of a chain threw went into a future that was dropped. The work that it was to arm again then ended without a word, in the simulator too.

**The fix.** Error Prone listed 125 dropped futures in `protocol/`, `store/`, `mover/` and `operations/`. Each chain now ends in `Async.detach` or `Async.whenEnded`, which report to `Bugs`, and a dropped future fails the build of those modules. `Core.bestEffort` is gone.

**What is left.** The other modules drop Netty's futures on purpose, and Error Prone cannot tell those from ours. A `handle` that ignores its failure is not noticed either.

**The cost.** One more future at the end of a detached chain.

**The test** is `SilentFailuresTest.whatTheEndOfAChainThrowsEndsTheRun`.
