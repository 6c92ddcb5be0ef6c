# A review of the changed tests

A reviewer who wrote none of it read the tests that were changed last, and the fixes of 0700 to 0769. **All of this is by reading. Nothing was run**, and seeds 14 and 1001025 were not played again.

## The tests that were changed

| change | verdict |
| --- | --- |
| `RetentionChecker` leaves out a promotion that no disk has any more | Right: no site can know of that retention. Only the fault that destroys facts excuses one, and only while no replica of any site has it. A pruned order is not excused, and the checks of purged writes are untouched. See below for its blind spot |
| `SecureClusterIT`: the shared histogram check, and one more socket | As strict, with the same classes and the same bound. The socket is one more demand |
| `StrangersAndTokensTest`, `WireTest.listen` | As strict: lines were only moved, or given a parameter |
| the shared methods of `BatchTest`, `PlacementTest` and `ExpiryTest` | As strict: each caller passes the values that it had, and no assertion changed |
| `DiskCheckTest.aRingsOnlyNodeDoesNotStartWithoutAListedFile`, replaced | **Not as strict, and on purpose.** The new tests demand a start as damaged where it demanded a refusal. That refusal was new, and kept two older cases from their point (0760). Where a start would destroy something, a refusal is still demanded. Nothing is weaker than in 555dafc |
| `RestartCases.threeOldDisks…` | Stricter: all three nodes must now stay shut for 20 s. It is right to watch the later copy, which neither neighbour can find out |
| case `old-volume-and-run-folder` | As strict: the same faults and promises. Deleting the third marker takes evidence away, and so keeps it a test of the witnesses |
| case `many-shards-end-nodes` | The same as the original, but for comments |
| `EarlierRelease` | As strict: `upgrade` has the same commit, cluster and steps |
| `a-mirror-of-a-fresh-write-is-emptied` | An addition, which replaces nothing |

The check's blind spot: a promotion whose write is still on its way, or in a hint, at the moment of the fault counts as lost too. It counts again once any site writes that step, as each does before it confirms.
So only one that surfaces after a later order has overtaken it goes unchecked.

## The tests that are expected to fail

There are 20, each with its row in the README. None can fail CI by passing. The 18 unit tests state the open bug as an assumption, and `ScriptedCasesIT` skips the two cases whatever they say.
What those unit tests do assert runs on simulated time, but for the rendering in `FirstTokenTest`, which has no timing.

So nothing will say when one of these bugs is gone. And any other case that ends UNSURE is skipped too, so a regression like 0760 leaves CI green: the skipped ones must be read.

## The fixes

No new loss of an acknowledged write, and no new stall, was found in 0701 to 0705, 0720, 0721, 0723, 0726, 0730, 0731, 0740 to 0744, 0750, 0751 or 0760 to 0763. The fixes of the ports (0710, 0711) were only skimmed, and 0712 was not read.

These are left. None has a test.

- **0740 is not fixed for a client that makes only one attempt,** if its batch also has an op that already has a reservation, as one from `retry()` does. `Writes.batch` then skips the stages, and `together` reserves all the same.
  So a put can still go below a get of its key in that batch.
- **0750 does not wait for the end of the streams that it aborts.** One that has all its files already may add them just after the fence is confirmed. That rests on how Cassandra aborts a stream, whose source was not read for this.
- **0703 says too little.** A carry's writes go to every replica, also to one that has lost nothing and is full. After two replicas are emptied, a carry within one ring can take room there that it has not asked for.
- **0751 counts any two sound neighbours as stand-ins.** In a site of more than three nodes they need not hold the stalled node's shards, whose reads are then refused as before.

`docs/promises.md` called X8 closed though 0752 is open, and M9 did not say what its check now excuses. Both have been mended since.
