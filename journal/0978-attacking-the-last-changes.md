# Attacking the last changes

A reviewer who wrote none of it went over 0802, 0803 and 0970 to 0972 at f56e1793, with unit tests and stories. None of them lost a write or gave a stale read. Each one's test fails without its fix.

## What broke: 0802 is not whole

Move `m1` retains for 10 minutes, and is promoted. The promotion of the next, `m2`, lands on one replica and fails. `m1` is rolled back as `rb`, and then that promotion surfaces. **Both gaps are open, and have no test in the project.**

- **`rb` cannot be undone, though its old copy is retained.** If `m2`'s target was purged before its promotion showed, `cancel rb` gets 409 `old-copy-expired`. `StatusReporter.from` still takes the primary below `rb`, which is now that target.
  It was so before 0802. `cancel m2` does go back to the retained copy.
- **Further rollbacks cut the retention short.** After six more, back and forth, `idleRollbacks` ([0801](0801-rollbacks-back-and-forth-piled-up.md)) has pruned `rb`. An `expire` of the last one then gives up `rb`'s copy too, and the simulator says `BROKEN retention`.
  It says so without the `expire` too, as no site records the end of a pruned order's retention. Before 0802 the copy went at once. A trial that prunes no order that still retains a copy passed both stories, in three seeds.

## What held

- **0802** otherwise, in six stories on one site and on two: both copies go when the time is over or on `expire`, a later move spares both, a rollback to either has every write, and one that comes too late is refused. No mover looped.
  By reading only: an expired copy is never retained again, and a mover of 555dafc takes two copies that one order spares as it takes any two.
- **0803: the old check was wrong, and the new one is accepted.** The old one fails the story in 8 seeds of 10, on a 503 that [0830](0830-a-served-table-was-not-found.md) allows. The new one passes 20. A 503 that never ends fails it after four minutes, and another failure at once.
  "Stricter than before" is true of the check before 0830. Against the one that it replaced, it allows that one 503 for the usual four minutes, and nothing else.
- **0970** writes lines again that never change and are never erased, so it can bring back no token.
- **0971** also keeps a look whose successor could not be filed. Looks are taken one by one, so those at a ring that is gone delay the others.
- **0972.** By reading only: its new write can have the same stamp as that of a second setback, if it fails and lands late or two processes tell the time at once. The second setback may then lose the tie. That was not played.
- **`WireTest.onlyAFewStrangersHandshakes…` is as strict.** It fails when the gate gives 800 turns at once, so counting each socket once hides nothing.
