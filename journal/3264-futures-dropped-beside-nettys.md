# Futures that were dropped beside Netty's

**Found by** a review, and left open by [2960](2960-failed-futures-that-nobody-read.md). Outside the four lowest modules, what the end of a chain threw went unheard. Among those chains were the start of a server's role, the sending of every HTTP answer and of every node's answer, and a disk's notice of its failure.

**Cause.** Error Prone's check cannot tell our futures from Netty's, so it was off there.

**Fix.** About 45 chains now end in `Async.detach` or `Async.whenEnded`. `DroppedFuturesTest` reads the bytecode of every module but the simulator, and fails on a `CompletableFuture` that a statement, a lambda or a method reference drops. It at once found five more that end in `exceptionally`, which Error Prone lets pass.

Four stay dropped by name, as `unused`. Three of the Java client only complete or cancel another future. One in `Pools` can fail only on a loop that is closed.

**Not seen by the test:** a `handle` that ignores its failure, and a timer whose task is not in `Bugs.guarded`.

**Cost.** Not measured. A request's path has as many futures as before.
