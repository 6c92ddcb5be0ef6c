# A simulator of the real code

**Problem.** One bad move in a million is one every four years for the customer. `docs/protocol-model.js` (in commit 3357d35, and since deleted) has one table, one key and
no roster, bulletin, cache, pruning or batch, and it is a second program: it can be right while `core/` is wrong.

| question | options | choice |
| --- | --- | --- |
| What runs? | a larger model; real processes under a fault injector; `core/` on fake ports | `core/` on fake ports. Real processes manage about a move a second for each table, and do not replay |
| How bad is the store? | one register a site that only grows, as in the model; three replicas | Three replicas, with reads that keep to two of them. With random quorums, two reads in three meet a write that is on one replica, and no ghost would live to see a cancel |
| How is a replica stored? | twelve sorted maps for each partition; one map, with twelve slots for each key | One map. A set of replicas is then the bits of an int, a write that is still to land is a function of those bits, and hints, ghosts, read repair and late writes are all that one function, called at different times |
| How many events is a call? | request, each replica, read repair and answer apart; one | Either, by chance: 2% to 40% of a run's calls are *ragged* and take their steps apart. A smooth call is one event |
| When is a promise checked? | on clients' answers; on the state, after every event | Both. A stale view lasts for milliseconds, and light traffic rarely meets it. So the auditor asks each server with a lease for its cached views, and looks at what the weakest quorum would return. `ServerRole.forEachCachedView` is the one method that `core/` has for the simulator's sake |
| Days of simulated time? | run them; shrink the periods | Random runs shrink them (a log is kept for three leases). Stories keep production's, and pause every process for the days |

**Determinism.** The dice are SplitMix64, spelled out, and durations use `StrictMath`. The trace takes suppliers and never touches the dice.
A test compares fingerprints with a second JVM that has other identity hashes, another locale and one thread.

**Speed**, on a machine that was oversubscribed two to five times, so only the ratios mean much.

| version | events a move | moves/s on 6 threads |
| --- | --- | --- |
| first | 4,700 | 128 |
| `Catalog` decodes only the furthest step of an order | 4,000 | 394 (a longer run, so a warmer JVM) |
| up to 12 tables a run; less traffic; no piling of requests on a paused server; a table is mostly allowed to reach its purge | 1,800 | 580 |

**Wrong guesses.**

- That idle polling would be the cost. The first profile had 43% in decoding facts, since every step carries its whole order and a load
  decoded all of them. That was a cost in production too. After that the profile was flat, and the rest came from the workload.
- That operators could give orders without pause. A table that is always superseded is never pruned, its loads grow, and one run took 50 s. One run in twenty still has that.
- That the calm could begin when the faults end. Orders that had queued at a server were still being placed 45 s later, and looked like moves that nobody had asked for.
- That a missing deletion marker is a wrong state. A read gives "not found" either way, and the check would have "caught" `keep-deletion-markers` with no harm done. It now needs a document that comes back.
