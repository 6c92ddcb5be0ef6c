# A cluster on Cassandra goes by way of 0.6.0

**Problem.** The module `upgrade` was 4,693 lines that no new cluster runs. It reached into the request path (`requireMerging`, a gate before every route), into the mover (`MoverPlugin`) and into the local cluster, and took six jobs of CI. A review found that every new feature had to be thought through for a table that is half on Cassandra.

| option | for | against |
| --- | --- | --- |
| Keep it | One step from 0.2.0 | The above, for ever |
| Delete it, and check nothing | Least code | A server without the old rings takes a table that is still on them for an empty one |
| **Delete it, and refuse what it has not finished** | Safe, and 0.6.0 still does the work | Two steps from 0.2.0 |

A server or mover reads the stored `UpgradeStage` once, as before, and now exits unless it is absent or done. The case `by-hand/from-cassandra` plays the whole way and each refusal. The archive went from 79 to 68 MB.

**Programs from before 0.6.0** can no longer run beside this release. Gone are refusals that were recognized by their words, three fallbacks for absent fields between nodes, and the Java client's second tries for servers that lack a parameter.

**Three things looked like such code, and stay.**

- `Compared.heedsBound` is still sent. A node of 0.6.0 reads it, and without it would catch up one shard at a time during a rolling restart.
- `SiteCounts.requireBegun` guards against reservations that clients hold, which outlive the programs that made them.
- The slots of `FaultSwitches` keep their places, as processes of 0.6.0 share that file in the tests of a rolling restart.

**A wrong guess.** Nothing of this release seemed to rest on the words of a refusal. The store's `TestGroup` did: it sent no code, unlike a real node. It now sends one.

**Cost** to a request or a move: none. A put with a `ttl` passes the lease's guard once in place of twice (by reading).
