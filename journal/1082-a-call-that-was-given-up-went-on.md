# A call that was given up went on

**How it showed.** An outside tester of the clients found it, in the case `given-up-put-begins-anew`. A put was interrupted, or its future cancelled, while it waited for a paused server's reservation. The caller repeated it, and then put another value. The first call went on unseen, reserved a new version elsewhere, and undid both.

**Cause.** Cancelling a `CompletableFuture` does not reach the futures that it was made from, and `execute` cancelled nothing.

**Fix.** All of a call's steps are composed by `Chain`. When its future ends in any way, the step under way is cancelled, which closes its connection, and no other begins. An interrupt cancels it. A future that the caller derives from it is the JDK's own, and cancelling that still reaches nothing.

A second outside tester broke the first form of this, in the case `callback-holds-the-cancel-up`. The cancel was a callback of the future, and so ran only after the caller's own, which could repeat the put and go on. It now comes before the future completes.

**Test.** `DecantClientTest.aCallThatWasGivenUpSendsNothingMore`: puts, batches in one stage and two, and a table's deletion. All eight failed before. Those that end a future have a slow callback on it, and failed on the first form.

**Cost.** A few more futures for each call. It was not measured.
