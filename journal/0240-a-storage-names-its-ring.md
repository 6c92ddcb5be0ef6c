# A storage names its ring

**Problem.** `PUT /v1/placements/luke` for ring `hot`, and 0.1 s later for `cold`: both got 202. A table made there lost its documents at the next restart.
A storage held only the name `luke`. The name's line in the catalog was overwritten, and each process kept the ring that it had seen first.
`Placements` said of itself that safety did not rest on it, and so the simulator had never run it. Editing a placement's ring in one configuration file would have done the same.

| option | verdict |
| --- | --- |
| read the line back after writing it | only narrows the race: a write that failed can surface days later, and win |
| the first write wins, by an inverted stamp | which was first is not known until every late write has landed |
| a typed location in `Storage` and in the ports | the compiler would find each mix-up of name and place. But it changes every port, every map keyed by placement, and the stored and sent form of a storage |
| **the string in `Storage` becomes a full name, `luke@cold`** | no port changes, and whatever is keyed by placement is keyed by place. A mix-up shows a longer name to a user, and loses nothing |

The keyspace follows from the short name, so the configuration's `keyspace` field is gone. The catalog's list now only decides where *new* storages go:
it has a line for each full name, and where two share a short name, one has it and the other counts as closed. A late write may hand the name over. Tables stay where they are.

**The secret.** A placement could also bring contact points, which every process then called with the catalog ring's password: an operator's listener got it.
Asking for a node's kind of certificate would have left clusters without TLS open. Rings now come only from the configuration file. A new ring costs a rolling
restart of servers and movers, as the deployment guide already said, and the code that grew a running store is deleted.

**Evidence.** 30% of random runs now add two names on any ring from any site, and remove them, among all other faults. 1,500 seeds passed (61,175 moves).
With `--without storage-names-ring`, where each process looks the ring up in its own list, 24 of 300 seeds failed: 16 on P1, P2 or P4, 3 on a purge, and 5 by crashing a checker.

**Left.** A ring's name still means what each configuration file says. Swapping two rings' contact points in one file sends that process to the wrong nodes,
and if both have a keyspace of that name, nothing notices. A server whose file lacks a ring answers 503 for the tables there.
