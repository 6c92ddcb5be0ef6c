# An expired reservation worked again

**Found by** an outside test. A reservation that is older than a move's `collect` gets 410 while that move is at `created`. If it was cancelled before `mirroring`, the next try got 200. No try took effect twice.

**Cause.** Servers refused below the top order's floor, and a cancel repeats only the floors that have reached `mirroring`.

**Options,** of which only the last was built.

- Answer 503 until `mirroring`. A client that repeats its write until it is answered would then wait for a whole fill, or for a cut's healing.
- A second floor in every later order. Earlier releases cannot read a longer fact, and would stop serving the table during a rolling restart.
- Repeat it as the version floor. That is also the root of an absent key, and would hide a plain write that some server still takes.
- Keep the order.

**Fix.** Reservations are refused below the floor of any order that has reached `created`. The collection with the greatest such floor is not pruned until another order repeats it. Restores go by the top order as before, so a cancel still lets them in again.

**Cost.** That table keeps the facts of its later moves too, until its next collection or its deletion. A reservation that was not tried during the collection expires with the others.

**Test.** The story `a-cancelled-collection-revives-no-reservation`, which failed before, and `by-hand/an-expired-reservation-works-again`.
