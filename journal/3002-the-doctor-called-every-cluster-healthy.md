# The doctor called every cluster healthy

A review found (W19) that `doctor` always said `"healthy": true` and "Nothing here breaks a promise", and exited with 0. It did so for a ring of one node, whose disk alone has each acknowledged write.

**Fix.** Findings have a severity again. A ring with under three nodes in the site breaks a promise, and the command exits with 1. A node that is down only warns, as some always are.

**Cost.** A trial's script that runs `doctor` on a small ring must allow for that.

**Test.** `ReleaseIT`, which required exit 0 there before, and failed with that put back.
