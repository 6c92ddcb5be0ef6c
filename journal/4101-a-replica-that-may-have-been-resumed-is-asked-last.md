# A replica that may have been resumed is asked last

**The problem.** A machine that is resumed from a snapshot has a memory that vouches for its old disk. It voted without its later writes until a witness found it out, and for good if none had heard of them ([0842](0842-a-machine-that-is-resumed-with-its-memory.md)). So a read could be stale though all three replicas were up.

**The simulator was wrong first.** Its resume restarted the process, so a fix at the start of a process passed its test, and would have done nothing for a real machine. No heap can be copied. So the simulator now keeps the running process as the snapshot, lets a second one live the future on the same disk, and then ends that one and wakes the first. Its clocks have gone on, or only the wall clock has, or neither.

**What a resumed machine can notice** is no more than a paused one can, and with both clocks standing it can notice nothing. Pauses, wrong clocks and crowded cores are common, so the answer to a suspicion must be nearly free, also if all three replicas have it at once.

| option | why not, or what it costs |
| --- | --- |
| Join, if both neighbours vote. This was the prototype, for a restart only | Each long pause adds a log to every vector. If a neighbour fails during the join, the group has no quorum until it is back. Three that join together wait for the other sites, and shut the catalog for a lease |
| Hold the replica's answers until it has caught up | Requests fail if a neighbour answers pings but cannot serve, as with a full disk |
| Put the caller's clock into each request, for a machine whose own clocks stand | State for each caller on each node, and the request's head could no longer be cached |
| **The replica votes, but says that it is unsure, and callers prefer the other two. So they do if its clock is over a second behind the other's** | One more call for a read that meets such a replica, after which it is asked last for half a second. If the third is silent, one wait of 200 ms in each process |

The first was built, and the last. The others are argued.

**The choice** is the last, as it never takes a quorum away: if the third replica fails or is silent, the doubtful pair counts. A replica is unsure after a restart, and after its wall clock has leapt by 1.25 s, until it covers the vectors that both neighbours had then. The streams bring those rows anyway. Every answer already had the replica's clock.

**A wrong guess.** Asking every unsure replica last looked free. But beside a dead neighbour it stays unsure, and reads would then have begun with the dead one. It is now passed over only when the other two have really answered.

**What it costs.** A request without faults pays two comparisons in each poll, and one in each answer. A move pays nothing. That is counted from the code. On real processes at 250 requests a second, no request failed and no replica joined when all three of a site were paused for 2 s, then two in turn, and the clocks of the running two were set 90 s apart. No real machine was resumed. The roll call stays, since a resumed replica gives positions of its log to other rows, and is rebuilt once a witness shows that.

## What no protocol can prevent

A and B acknowledge a write, A is resumed, and B is silent. A and C then have the same state, and get the same messages, as after a pause of A beside a dead B with no write. There they must answer, so they do here ([1043](1043-a-resumed-machine-that-no-witness-finds-out.md)). `aResumedMachineBesideASilentNeighbourServesWithoutTheirWrites` asserts it.

## What is left

A machine whose wall clock neither leaps nor falls behind shows nothing at all: its snapshot is about a second old, or its clock was ahead by as much. A read of all three replicas for every request would cover that, so it is a known issue. `aResumedMachineWhoseClockShowsNothingGivesNoStaleRead` is expected to fail.
