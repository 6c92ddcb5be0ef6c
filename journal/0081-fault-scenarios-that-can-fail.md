# Fault scenarios that can fail

**Problem.** The first whole system passed its first fault scenario at the first try, and then nearly all the others. Either it was right, or the tests were blind.

**How we knew.** We took safeguards out of a copy of the code, one at a time, and ran the short scenario that should notice.

| without | first version of the scenario | why it was blind | after the change |
| --- | --- | --- | --- |
| the version read, both writes, catch-up, continuous repair | caught | | |
| the handshake | **passed** | every sleeper slept past its lease, so the lease saved it. And the operators hung on the paused servers, so little moved meanwhile | naps shorter than a lease, and operators who ask the idlest server: 16 violations |
| a sweep in every site | **passed** (`lag`) | no mirrored write was ever lost, so no sweep had anything to find | one site's destination dies after the copy while the source lags: 3,331 violations |
| the lease check after a call | passed | the check before the call covers all but a pause inside one request | not changed. With no lease at all: 579 violations |
| reading both storages, superseded targets live, deletion markers copied | passed | not looked into; we guess that each needs a race of milliseconds | not changed; the simulator catches them |

`paused-node` was blind in another way. Its moves kept the machine full, so "normal" p99 was 304 ms, and *fell* to 220 ms with a node paused.
It now measures latency while the operators rest, and failed its one run: p99 went from 20 to 62 ms for reads and from 35 to 139 ms for writes.
That machine was busy with other work and the logs show no cause, so it may be noise; but journal 0082 saw the same on separate machines. The limit stands.

**Three faults needed a tool of their own.**

- *A promotion on one replica.* A write through Cassandra goes to every replica or leaves a hint. So the fact is written to a scratch table, and that table's file is put into a dead node's catalog.
- *Lag.* Delaying everything between sites by minutes is only a cut: facts wait too, and nothing moves. The dangerous case is facts that cross at once while documents do not, so the link can lag one ring. We expected moves to go on with both data rings lagging. They stop before `copied`, where the destination must answer from every site, as the design says. The scenario now lags the source throughout, and the destination from there on.
- *A full disk* is a small tmpfs, filled. It needs root. A limit on file size would not, but gives another error and leaves free space showing.

**The first load was too much for the machine.** We began with 600 requests a second and 16 tables moving, on 28 JVMs. On 8 cores the median read took
0.5 to 7 s *before any fault*, so we stopped those runs; one had already timed out, on the lag above. Load now goes by the cores (20 requests a second each), and crowded clusters
use only the quick compiler. Even so, moves of tiny tables fill 8 cores: about 0.7 a second with three replicas a site, 2 to 3 with one. So most of the soak ran on the latter.

**What went wrong, and whose fault it was.**

| seen | cause |
| --- | --- |
| a cluster never became ready | Ours. With `ring_delay_ms` 0, Cassandra drops a peer that has been silent for 0 ms and has no tokens yet; two founding nodes dropped each other, and their only seeds |
| one stale read in `woken-mover` | The checker's. A 404 came 7 ms after a put in a site 40 ms away. That is "not settled yet", but it was blamed on an earlier delete, so the audit stopped waiting. The same reads are flagged as before, under the right rule; an independent review confirmed that |
| `woken-mover` timed out | The scenario's: it asked for the shape that the table had |
| 1 or 2 retired copies had rows, in 7 runs | In the one that we traced, a repair pass went on writing for 10 s after the purge. The second purge is meant for that |
| `kill-each-step` saw no move at `consistent` in 60 s | The scenario's: it waited for its random operators to hold one. It now holds one itself, which must then be purged. A review found the first replacement laxer in three ways, and each was put back |

No run found a lost write or a wrong answer in Decant itself.
