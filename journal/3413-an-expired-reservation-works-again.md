# An expired reservation works again (open)

**Found by** an outside test. A reservation that is older than a move's `collect` gets 410 while that move is at `created`. If it is cancelled before `mirroring`, the next try gets 200. No try takes effect twice.

**Cause.** Servers refuse below the top order's floor, and a cancel repeats only the floors that have reached `mirroring`.

**Fixes to try.** Answer 503 until `mirroring`, as only then is the floor for good. Or keep a second floor, of what has been refused, in every later order. Nothing was built.

**Test.** `by-hand/an-expired-reservation-works-again` is expected to fail.
