# A wait ended before a released move did

**How it showed.** An outside tester found it, in the case `resume-wait-ends-early`. For a held move that had been paused and then told to be promoted, `decant move resume --wait` exited with 0 while a site still read the old copy.

**Cause.** The command went by `hold`, which is a term of the order and stays true.

**Fix.** A move also shows whether it is `released`, and then `--wait` waits for every site's promotion.

**Tests.** `ExitCodesTest.aWaitAfterTheResume…` runs the command, and `MoveTest.aHeldMoveThatWasReleased…` has the rule. Both fail if the goal goes by `hold` alone, as before. `BatchTest.aPauseByHand…` has the server's side.

**Cost.** One more field in a move's JSON, and in the Java client's `Move`. A server of an earlier release does not send it.
